import type { Welcome } from "../gen/tollgate/v1/clearing_pb.js";
import { type Call, Rank } from "./call.js";

// A door that is behind with its reading cannot narrow the window, or put votes first. So a ping that waits for
// a step, and longer than the round trip, sets a ceiling on new work, at what is then under way. Otherwise: every terminal puts all its payments
// into its socket; the door starts them all; their votes wait behind the rest, and they time out.
// The ceiling rises by one for each lasting answer that comes within promisedWithin, and goes with the slowness, or a prompt ping.
// A busy stream is never pinged, so an answer as prompt as that doubles it. It does not drop it, since a slow door gives some by chance.
const promisedWithin = 2000;

/** What the core knows of one connection to one server. */
export class Stream {
  /** Set once it is open. */
  welcome?: Welcome;
  closed = false;
  /** It is, or was, the side stream. */
  aside = false;

  /** The unanswered attempts by tag, oldest first. */
  readonly open = new Map<number, Call>();
  /** The calls that await a second response. Only the main stream has any. */
  readonly following = new Map<number, Call>();
  /** Zero is no limit. */
  window = 0;
  #inWindow = 0; // the open attempts that are not finishing
  #awaitingOwn = 0; // those of them that ask for the outcomes of the terminal's own calls
  #awaitingVotes = 0; // and of its votes
  #starting = 0; // those that start work
  #ceiling = 0; // for those, while the door is slow; otherwise zero
  #lastTag = 0;

  dialledAt = 0;
  /** The part of any wait that is put down to the path, and not to a slow door. Sites differ in it. */
  roundTrip = 0;
  /** When it last spoke, or came to owe an answer if that is later. */
  quietSince = 0;
  /** How long it may be silent while it owes nothing. */
  idleAfter = 0;
  /** It must speak, though it has no call to answer. */
  unproven = false;
  /**
   * The looks at a ping that is unanswered, with the one that sent it. Each look is one step, however late it
   * comes. So a client whose event loop was blocked has several chances to read its socket before it blames its server.
   */
  steps = 0;
  pingedAt = 0;
  lookedAt = 0;
  /** It answered its last ping within half a step, besides the round trip. */
  prompt = false;
  /** When the standby will have proved faster than this stream. */
  swapAt = Infinity;

  /** When it last gave a useful answer. */
  usefulAt = 0;
  /** Since when it has said only its own "unavailable". */
  doubtedAt = Infinity;

  constructor(
    readonly address: string,
    /** The servers that its hello names, or 0. */
    public standbyFor = 0,
    public standbyAt = 0,
  ) {}

  get owes(): boolean {
    return this.open.size > 0 || this.unproven;
  }

  /** What to say of its role, for a client that listens or not. */
  hello(listens: boolean): { listen: boolean; standbyFor: number; standbyAt: number } {
    return { listen: listens && !this.standbyFor && !this.aside, standbyFor: this.standbyFor, standbyAt: this.standbyAt };
  }

  /** Keeps the calls that ask for outcomes to a part of the window, since a door holds each for a second. */
  hasRoom(rank: Rank): boolean {
    if (rank === Rank.Finishing || this.window === 0) return true;
    if (rank === Rank.Fresh && this.#ceiling !== 0 && this.#starting >= this.#ceiling) return false;
    if (rank === Rank.AwaitsOwn && this.#awaitingOwn >= Math.max(this.window >> 1, 1)) return false;
    if (rank === Rank.AwaitsVote && this.#awaitingVotes >= Math.max(this.window >> 2, 1)) return false;
    return this.#inWindow < this.window;
  }

  setCeiling(): void {
    this.#ceiling = Math.max(this.#starting, 1);
  }

  raiseCeiling(answeredIn: number, prompt: boolean): void {
    if (prompt && this.#ceiling < this.window) this.#ceiling *= 2;
    else if (this.#ceiling !== 0 && answeredIn <= promisedWithin) this.#ceiling++;
  }

  liftCeiling(): void {
    this.#ceiling = 0;
  }

  #count({ rank }: Call, n: number): void {
    if (rank === Rank.Fresh || rank === Rank.InDoubt) this.#starting += n;
    if (rank !== Rank.Finishing) this.#inWindow += n;
    if (rank === Rank.AwaitsOwn) this.#awaitingOwn += n;
    if (rank === Rank.AwaitsVote) this.#awaitingVotes += n;
  }

  /** Opens an attempt, and returns its tag. */
  add(now: number, call: Call): number {
    this.expect(now);
    this.#count(call, 1);
    this.#lastTag++;
    this.open.set(this.#lastTag, call);
    return this.#lastTag;
  }

  /** The call that a response is for. */
  call(tag: number): Call | undefined {
    return this.open.get(tag) ?? this.following.get(tag);
  }

  /** Forgets a tag, and returns its call. */
  take(tag: number): Call | undefined {
    const call = this.call(tag);
    if (this.open.has(tag)) this.#count(call!, -1);
    this.open.delete(tag);
    this.following.delete(tag);
    return call;
  }

  heard(now: number): void {
    this.quietSince = now;
    this.unproven = false;
    this.steps = 0;
    this.swapAt = Infinity;
  }

  /** Is called just before there is a new reason to hear from the server. */
  expect(now: number): void {
    if (!this.owes) this.heard(now);
  }
}
