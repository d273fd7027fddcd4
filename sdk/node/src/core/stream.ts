import type { Reach, Welcome } from "../gen/tollgate/v1/clearing_pb.js";
import { type Call, Rank } from "./call.js";
import type { Need } from "./needs.js";

// One part in so many of a window is for Rank.Explaining.
const keptFree = 64;

/** How soon a server answers. */
export const promisedWithin = 2000;
/** A server is silent once a ping has been looked at so often in vain. */
export const stepsToSilence = 7;

/** What the core knows of one connection to one server. */
export class Stream {
  /** Set once it is open. */
  welcome?: Welcome;
  closed = false;
  /** The servers that its hello names, or 0. */
  standbyFor = 0;
  standbyAt = 0;
  /** How many times further apart its keepalives are than at first. */
  calm = 1;
  /** What its server last said: how far behind it is, and which shards it misses. */
  behind = 0;
  reach?: Reach;
  /** Its last batch had a recall, which covers that batch's responses too. */
  recall = false;
  /** Calls pause until it says that, or until recallBy. */
  owesRecall = false;
  recallBy = 0;
  /** It refused one of them since it is behind. Fresh calls then wait too, or it would do little but refuse. */
  turnedAway = false;

  /** The unanswered attempts by tag, oldest first. */
  readonly open = new Map<number, Call>();
  /** The calls that await a second response. Only streams in use have any. */
  readonly following = new Map<number, Call>();
  /** Zero is no limit. */
  window = 0;
  #inWindow = 0; // the open attempts that are not finishing
  #awaitingOwn = 0; // those of them that ask for the outcomes of the terminal's own calls
  #awaitingVotes = 0; // and of its votes
  #lastTag = 0;

  /** When it last spoke, or came to owe an answer if that is later. */
  quietSince = 0;
  /** When its oldest open attempt was last answered. */
  advancedAt = 0;
  /** How long it may be silent while it owes nothing. */
  idleAfter = 0;
  /** It must speak, though it has no call to answer. */
  unproven = false;
  /**
   * The looks at a ping that is unanswered, with the one that sent it. Each look is one step, however late it
   * comes. So a client whose event loop was blocked has several chances to read its socket before it blames its server.
   */
  looks = 0;
  pingedAt = 0;
  lookedAt = 0;
  /** Of its last ping. */
  roundTrip = 0;
  /** The least of those, or the time of its handshake. */
  distance = 0;
  /** If set, how long TCP may take to connect, in place of the usual limit. */
  connectWithin?: number;
  /** From the budget of attempts. */
  paid = false;

  /** Since when it has said only its own "unavailable", with no reason. */
  doubtedAt = Infinity;
  /** That has gone on for too long. */
  failing = false;
  /** The last urgent call that timed out there. */
  stranded?: Call;

  constructor(
    readonly address: string,
    /** What it was opened for. */
    public need?: Need,
    readonly dialledAt = 0,
    readonly dialledWall = 0,
  ) {}

  /** Part of a batch has come. Its server is not silent, though the answer to a ping must wait behind that batch. */
  arriving(now: number): void {
    if (this.looks === 0) return;
    this.looks = 1;
    this.pingedAt = this.lookedAt = now;
  }

  get silent(): boolean {
    return this.looks > stepsToSilence;
  }

  get cutOff(): boolean {
    return this.failing || !!this.reach?.cutOff;
  }

  /** Whether that call still waits. Other answers do not make up for it, since a door cannot tell that a leader does not hear it. */
  get strands(): boolean {
    return !!this.stranded && this.stranded.state !== "ended";
  }

  trust(): void {
    this.stranded = undefined;
    this.failing = false;
    this.doubtedAt = Infinity;
  }

  /** Whether its server reaches a shard that another's does not. */
  reachesBeyond(other: Stream): boolean {
    return !this.cutOff && (other.cutOff || !!other.reach?.missing.some((shard) => !this.reach?.missing.includes(shard)));
  }

  get owes(): boolean {
    return this.open.size > 0 || this.unproven;
  }

  /** Calls wait for the end of an outage. Its server is then watched closely, or their callers would give up before they noticed its loss. */
  get sitsOut(): boolean {
    return this.owesRecall && !!this.reach?.missing.length;
  }

  /** What to say on it, for a client that listens or not. */
  hello(listens: boolean): { listen: boolean; standbyFor: number; standbyAt: number } {
    return { listen: listens && !this.standbyFor, standbyFor: this.standbyFor, standbyAt: this.standbyAt };
  }

  /** Keeps the calls that ask for outcomes to a part of the window, since a door holds each for a second. */
  hasRoom(rank: Rank, strain: number): boolean {
    if (rank === Rank.Finishing) return true;
    if (this.silent || (this.turnedAway && rank === Rank.Fresh)) return false;
    if (this.window === 0) return true;
    if (rank !== Rank.Explaining && this.#inWindow >= this.window - Math.floor(this.window / keptFree)) return false;
    if (rank === Rank.Fresh) return this.#inWindow < Math.max(this.window >> strain, 1);
    if (rank === Rank.AwaitsOwn && this.#awaitingOwn >= Math.max(this.window >> 1, 1)) return false;
    if (rank === Rank.AwaitsVote && this.#awaitingVotes >= Math.max(this.window >> 2, 1)) return false;
    return this.#inWindow < this.window;
  }

  #count({ rank }: Call, n: number): void {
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

  /** Is called just before there is a new reason to hear from the server. */
  expect(now: number): void {
    if (this.owes) return;
    if (now - this.quietSince > promisedWithin + this.behind) this.behind = 0; // it said so long ago
    this.quietSince = now;
  }
}
