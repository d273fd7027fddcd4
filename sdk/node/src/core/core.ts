// This folder is what a client decides: when to repeat a request, hold it back, ping, or move to another
// server. It has no socket, timer or clock. It is a port of internal/clientcore, with the same names, and
// runs that package's scripts. Times are milliseconds by a monotonic clock.
import type { Reach, Welcome } from "../gen/tollgate/v1/clearing_pb.js";
import { Code, Fate, type Problem } from "../gen/tollgate/v1/types_pb.js";
import { type Call, heldBack, noServer, passing, Queue, Rank, stillPending, unanswered } from "./call.js";
import { IdClock } from "./idclock.js";
import { dialLimit, Line, silence, step } from "./line.js";
import * as needs from "./needs.js";
import { Addresses } from "./addresses.js";
import { promisedWithin, Stream, stepsToSilence } from "./stream.js";

/** What the core asks of its driver. None may tell the core of an event before it returns. */
export interface Effects {
  /** Opens a stream and says hello. The driver then reports opened, or failed within the limit. */
  connect(s: Stream, limit: number): void;
  /** Makes an attempt. If the call is pending, it asks for the payment's status, with wait. If it is numbered, it carries its serial. */
  send(s: Stream, tag: number, call: Call): void;
  /** The call's latest attempt has been given up without an answer. */
  lost?(s: Stream, call: Call): void;
  /** Says, once, that a call has ended. */
  done(call: Call): void;
  /** Sends an empty batch. */
  ping(s: Stream): void;
  /** Sends the stream's hello again, because it has changed. */
  hello(s: Stream): void;
  /** Puts a stream's TCP keepalives this many times further apart than at first. */
  keepAlive(s: Stream, times: number): void;
  /** Ends a stream, or the attempt to open it. Later events about it are ignored. */
  close(s: Stream): void;
  /** Asks for a tick no sooner than this. It replaces the last request. */
  wake(at: number): void;
}

export interface Settings {
  /** At least one address. The core learns the rest, unless onlyThese is set. */
  servers: string[];
  onlyThese?: boolean;
  /** The address to try first, and to return to, in place of a random one. */
  first?: string;
  /** Keeps a stream open even with nothing to send. */
  listens: boolean;
  /** Keeps a second. */
  standby: boolean;
  /**
   * Slowly replaces a stream that has ended, even in a client that does not listen. Otherwise: a till is
   * idle; a restore makes the id clock leap; nobody can tell the till; so its next sale has an id from the gap.
   */
  keepsTime?: boolean;
  /** The wall clock at time zero, in microseconds. Serials follow it. */
  epoch: bigint;
  /** Reads the wall clock. It serves only to notice that the machine has been suspended. */
  wall?: () => number;
  /** Returns a number that is at least 0 and less than 1. */
  random(): number;
}

/** What the core needs to know of a server's batch, apart from its responses. */
export interface Batch {
  welcome?: Welcome;
  window?: number;
  behindMs?: number;
  reach?: Reach;
  time?: bigint;
  timeIsGuess?: boolean;
  leave?: boolean;
  takeOver?: boolean;
  check?: boolean;
  recall?: boolean;
  moveTo?: string;
  /** It has an invitation. */
  invited?: boolean;
}

/** The held calls of one rank, oldest first. */
class Held extends Queue {
  patience = usualPatience; // of their callers
  passedOver = 0; // since one was last sent
}

// Pauses stay short, because they add to an outage, and a waiter that is silent for long loses its place.
const firstPause = 10;
const maxPause = 500;
// A stream waits at least so long for a recall. Its calls then go anyway, since its server may never catch up.
const recallAwaited = 30_000;
// While the oldest fresh call, or read, has been held for over half of its caller's patience, the newest goes first.
// Otherwise, in a long overload, every call is sent just as its caller gives up.
// A caller's patience is taken to be this, unless the last to give up had less.
const usualPatience = 1000;
// A rank that has been passed over this often goes next, so none can starve another.
const maxPassedOver = 8;

// This many halvings take any window down to a few calls.
const maxStrain = 12;

// Silence is counted in steps. A server that owes an answer is pinged after stepsToPing. It is silent
// after stepsToSilence more, and another is looked for. If none is found, it is given up after stepsToClose.
const [stepsToPing, stepsToClose] = [3, 297];
// One that owes nothing, but may have something to push, is pinged after a random
// time between these. Its steps are longer, since after an outage it may well be slow.
const [idleFrom, idleUntil] = [3000, 5000];
const idleStep = 5;
// It is pinged calmMore later unless the client lacks its standby, and a standby calmStandby times as seldom. Keepalives follow suit.
const calmMore = 3000;
const [calmFirst, calmStandby] = [2, 6];
// A server counts as behind by behindPerLag times the line's lag, and an idle client's pings are put off by idlePerLag times.
const [behindPerLag, idlePerLag] = [3, 8];
const answerLimit = 2 * promisedWithin;

// A swap for slowness sends every open call again, so the clients of two overloaded doors must not swap to and fro as fast as they can ping.
const swapEvery = 3000;
// A second stream that is slow too must be this many times less so.
const swapMargin = 4;
// A server that has said only its own "unavailable" for this long, and given no reason, is taken to be cut off.
const doubtFor = 1500;

// A handshake that is given up half done costs as much as one that is finished.
const handshakeLimit = 16_000;
// A drained server still serves. It is used once all the others have been tried, or this many.
const drainedAfter = 8;
// Attempts are counted afresh after this long without any.
const forgetAfter = 90_000;

/** One terminal's state. */
export class Core {
  #closed = false;
  #wakeAt = Infinity; // of the tick that has been asked for

  // All that are not closed, oldest first. Besides the two in use, at most two are being opened, and any other only answers what it has taken.
  #streams: Stream[] = [];
  #first?: Stream;
  #second?: Stream; // only beside a first
  #maySwapAt = 0; // when a slow first stream may next give way

  readonly #line = new Line();
  readonly #addresses: Addresses;
  #wants?: needs.Need;
  #attempts = 0;
  /** Keeps that count until a server is found that is not cut off. Otherwise: all are; each says leave; the client tries three more at once, each time. */
  #leftCutOff = false;
  #pausedAt = 0; // when a stream was last lost, found or not found
  #stretch = 0; // of the pause since then
  #asked = false; // for a stream, with no call to send
  #sent = false; // to another home, and has yet to try it
  #barred = true; // it opens none until it is next used
  #hadStandby = false; // or has tried to
  #refusedUntil = 0; // a call that was refused for want of a shard will be back by then
  readonly #refusedBy = new Map<string, boolean>(); // the addresses that failed before any welcome, and whether each refused the client for good
  #refusal?: Problem; // the last such

  // Invariant: no call is held that the first stream has room for. Callers bound how many there are.
  readonly #held = Array.from({ length: Rank.Watching + 1 }, () => new Held("turn")); // by rank
  readonly #timers = new Queue("due"); // the calls that have something to do at a set time
  #urgent = 0; // how many such calls have not ended
  #invited = false; // since it was last woken
  #strain = 0; // how often the room for new work is halved
  #count = 0; // of starts and holds
  #lastSerial = 0n;

  // The last time that a server sent, and not the highest: otherwise one server's wrong guess would spoil every later id.
  readonly #idClock = new IdClock();

  constructor(
    private readonly settings: Settings,
    private readonly out: Effects,
  ) {
    this.#addresses = new Addresses(settings);
  }

  /** What the first stream's server, or the last one, has said of itself. */
  get welcome(): Welcome | undefined {
    return this.#addresses.welcome;
  }

  /** The time for a new payment's id, or 0 if no server has sent one. */
  idTime(now: number): bigint {
    const last = this.#idClock.reading;
    return last ? last.time + BigInt(Math.floor(now - last.at)) : 0n;
  }

  /** When the time that idTime counts on from was heard, or undefined while there is no server to say if it leaps. */
  get idTimeHeardAt(): number | undefined {
    return this.#first && this.#idClock.reading?.at;
  }

  /** Does whatever is due. */
  tick(now: number): void {
    if (now >= this.#wakeAt) {
      // A voter that is woken late is short of processor time. Its votes would wait behind its proposals, so it makes fewer.
      this.#strain = this.#invited && now - this.#wakeAt > step ? Math.min(this.#strain + 1, maxStrain) : this.#strain >> 1;
      this.#invited = false;
      this.#wakeAt = Infinity;
    }
    for (const s of this.#streams) {
      this.#watch(now, s);
      if (now >= s.recallBy) this.#stopAwaitingRecall(now, s);
    }
    this.#arrange(now);
    this.#release(now);
    while (this.#timers.first && this.#timers.first.due <= now) this.#attempt(now, this.#timers.first);
    this.#settle(now);
  }

  /** Ends every stream and every call, for good. */
  close(now: number): void {
    this.#closed = true;
    for (const s of this.#streams) this.#closeStream(now, s);
    this.#endHeld(noServer);
    while (this.#timers.first) this.cancel(now, this.#timers.first);
  }

  /** Ends every event. It does what has become possible or needful, and asks for the next tick. */
  #settle(now: number): void {
    this.#arrange(now);
    this.#release(now);
    let next = Math.min(this.#seek(now), this.#timers.first?.due ?? Infinity);
    for (const s of this.#streams) next = Math.min(next, this.#nextLook(s));
    if (next >= this.#wakeAt) return;
    this.#wakeAt = next;
    this.out.wake(next);
  }

  #between(low: number, high: number): number {
    return low + this.settings.random() * (high - low);
  }

  // Rule 1: repeat a request, after the hint and a random pause, until it has a lasting answer.

  start(now: number, call: Call): void {
    this.#count++;
    call.number = this.#count;
    if (call.urgent) this.#urgent++;
    call.until = now + call.patience;
    this.#attempt(now, call);
    this.#settle(now);
  }

  /** Sends a call just once, whatever the window, and says whether the stream took it. */
  startOnce(now: number, s: Stream, call: Call): boolean {
    if (s !== this.#first) return false;
    call.once = true;
    this.#send(now, s, call);
    this.#settle(now);
    return true;
  }

  /** Ends a call, with whatever it was waiting for as its problem. An attempt that was sent counts against the window until it is answered. */
  cancel(now: number, call: Call): void {
    switch (call.state) {
      case "sent":
        call.unknown = true;
        return this.#end(call, unanswered);
      case "following":
        call.stream!.take(call.tag);
        return this.#end(call, stillPending);
      case "pausing":
        return this.#end(call, call.problem);
      case "held":
        if (!speaks(this.#first)) return this.#end(call, noServer);
        this.#held[call.rank].patience = Math.min(now - call.since, usualPatience);
        return this.#end(call, heldBack);
    }
  }

  /** Takes a response. The driver reports heard for its batch first. */
  answered(now: number, s: Stream, tag: number, { problem, pending, more }: { problem?: Problem; pending?: boolean; more?: boolean }): void {
    if (s.open.keys().next().value === tag && s.window !== 0) s.advancedAt = now; // without one, the queue may have no end
    const call = s.take(tag);
    if (!call) return;
    this.#line.noteAnswer(s, now - call.since);
    this.#judge(now, s, call, problem);
    if (call.state !== "ended") {
      if (problem) this.#refused(now, call, problem);
      else if (pending && call.follows) this.#follow(now, s, call, more);
      else this.#end(call);
    }
    this.#settle(now);
  }

  #attempt(now: number, call: Call): void {
    if (this.#closed || now >= call.until) this.cancel(now, call);
    else if (this.#goesSecond(call)) this.#send(now, this.#second!, call);
    else if (this.#first?.hasRoom(call.rank, this.#strain)) this.#send(now, this.#first, call);
    else this.#hold(now, call);
  }

  /** Whether the first stream has just refused a call for want of a shard that the second may reach. */
  #goesSecond(call: Call): boolean {
    return !!this.#second && call.refusedBy === this.#first && this.#second.reachesBeyond(this.#first!) && this.#second.hasRoom(call.rank, this.#strain);
  }

  #send(now: number, s: Stream, call: Call): void {
    this.#unqueue(call);
    if (call.numbered) {
      // Serials follow the clock, so that a terminal that restarts goes on above its old ones.
      this.#lastSerial = higher(this.#lastSerial + 1n, this.settings.epoch + micros(now));
      call.serial = this.#lastSerial;
    }
    call.state = "sent";
    call.since = now;
    call.stream = s;
    call.refusedBy = undefined;
    call.tag = s.add(now, call);
    this.out.send(s, call.tag, call);
  }

  #refused(now: number, call: Call, problem: Problem): void {
    if (problem.fate !== Fate.REFUSED) call.unknown = true;
    const stale = call.numbered && problem.code === Code.STALE_SERIAL;
    if (call.once || (!stale && !passing(problem.code))) return this.#end(call, problem);
    let pause = this.#nextPause(call);
    // Another process with this identity and a faster clock may raise the mark during the pause.
    if (stale) this.#lastSerial = higher(this.#lastSerial, problem.current + 2n * micros(pause));
    // A server's own outage says nothing of another server.
    const elsewhere = call.refusedBy && (this.#goesSecond(call) || !this.#inUse(call.stream!));
    const s = call.stream!;
    if (!elsewhere && problem.willRecall && !call.finishing && this.#inUse(s) && !s.recall) {
      if (!s.owesRecall) s.recallBy = now + this.#between(recallAwaited, 2 * recallAwaited);
      s.owesRecall = true;
      s.turnedAway ||= problem.code === Code.OVERLOADED;
      return this.#pause(call, problem, s.recallBy);
    }
    if (!elsewhere) pause += problem.retryAfterMs;
    this.#pause(call, problem, now + pause);
  }

  /** Waits for the outcome of a payment that is pending. */
  #follow(now: number, s: Stream, call: Call, more?: boolean): void {
    call.pending = true;
    call.unknown = true;
    if (!more || !this.#inUse(s)) return this.#askAgain(now, call);
    call.state = "following";
    s.following.set(call.tag, call);
  }

  /** Counts its pause from the last attempt, so it waits only if the server did not. */
  #askAgain(now: number, call: Call): void {
    call.until = now + call.patience;
    this.#pause(call, stillPending, Math.max(now, call.since + this.#nextPause(call)));
  }

  /** Gives up an attempt that has no answer. */
  #lose(now: number, s: Stream, tag: number): void {
    const call = s.take(tag)!;
    this.out.lost?.(s, call);
    if (call.state === "ended") return;
    call.unknown = true;
    if (call.once) this.#end(call, unanswered);
    else this.#pause(call, unanswered, now + this.#nextPause(call));
  }

  /** It is random, and doubles with each before it. */
  #nextPause(call: Call): number {
    const longest = Math.min(firstPause * 2 ** call.pauses, maxPause);
    call.pauses++;
    return this.#between(longest / 2, longest);
  }

  /** Ends the pauses of the calls that a server refused, since it has recalled them, or there is now a better one. */
  #hurryRefused(now: number): void {
    for (const call of this.#timers.filter((call) => call.state === "pausing" && (!!call.refusedBy || call.problem!.willRecall))) {
      this.#timers.remove(call);
      call.due = Math.min(call.due, now);
      this.#timers.add(call);
    }
  }

  #stopAwaitingRecall(now: number, s: Stream): void {
    if (!s.owesRecall) return;
    s.owesRecall = s.turnedAway = false;
    this.#hurryRefused(now);
  }

  #pause(call: Call, why: Problem, until: number): void {
    call.state = "pausing";
    call.problem = why;
    call.due = Math.min(until, call.until);
    this.#timers.add(call);
  }

  #end(call: Call, problem?: Problem): void {
    this.#unqueue(call);
    if (call.urgent && !call.once) this.#urgent--;
    call.state = "ended";
    call.problem = problem;
    this.out.done(call);
  }

  #unqueue(call: Call): void {
    this.#held[call.rank].remove(call);
    this.#timers.remove(call);
  }

  // Rule 2: keep within the stream's window.

  #hold(now: number, call: Call): void {
    this.#barred = false;
    this.#unqueue(call);
    const queue = this.#held[call.rank];
    if (!queue.first) {
      queue.patience = usualPatience;
      queue.passedOver = 0;
    }
    this.#count++;
    call.state = "held";
    call.since = now;
    call.turn = this.#count;
    call.due = call.until;
    queue.add(call);
    if (call.due < Infinity) this.#timers.add(call);
  }

  /** Sends the held calls that there is room for. */
  #release(now: number): void {
    for (let queue = this.#takeTurn(); queue; queue = this.#takeTurn()) {
      const oldest = queue.first!;
      const newestFirst = (oldest.rank === Rank.Fresh || oldest.rank === Rank.Reading) && now - oldest.since > queue.patience / 2;
      this.#attempt(now, newestFirst ? queue.last! : oldest);
    }
  }

  /** The rank whose call goes next, if any can. */
  #takeTurn(): Held | undefined {
    let next: Held | undefined;
    for (const [rank, queue] of this.#held.entries()) {
      if (!queue.first || !this.#first?.hasRoom(rank, this.#strain)) continue;
      if (rank === Rank.Finishing) return queue;
      if (!next || (queue.passedOver >= maxPassedOver && queue.passedOver >= next.passedOver)) next = queue;
      queue.passedOver++;
    }
    if (next) next.passedOver = 0;
    return next;
  }

  #endHeld(problem: Problem): void {
    for (const queue of this.#held) {
      while (queue.first) this.#end(queue.first, problem);
    }
  }

  // Rule 3: ping a server that owes an answer.

  /** Takes each batch after a stream's first, even an empty one. */
  heard(now: number, s: Stream, batch: Batch): void {
    if (s.closed) return;
    const [first, second] = [this.#first, this.#second];
    const newNames = !!batch.reach?.instead.length && `${batch.reach.instead}` !== `${s.reach?.instead ?? ""}`;
    if (s === first && (newNames || `${batch.reach?.missing ?? ""}` !== `${s.reach?.missing ?? ""}`)) {
      this.#attempts = 0; // they were for another fault, or at other servers
      if (second) this.#ping(now, second); // what it last said may be as far out of date
    }
    this.#note(now, s, batch);
    if (batch.welcome?.servers.length) {
      const { servers, standbys } = batch.welcome;
      s.welcome = { ...s.welcome!, servers, standbys: standbys.length > 0 ? standbys : s.welcome!.standbys };
      if (s === first) this.#addresses.learn(s.welcome);
    }
    if (batch.moveTo && s === first && this.#addresses.moveHome(s, batch.moveTo)) this.#sent = true;
    this.#invited ||= !!batch.invited;
    if (batch.recall) this.#stopAwaitingRecall(now, s);
    if (batch.leave) this.#retire(now, s);
    else if (s === second && batch.takeOver) this.#swap(now, true);
    else if (s === second && batch.check) {
      first!.expect(now);
      first!.unproven = true;
      this.#ping(now, first!);
    } else if (s === first && batch.invited && s.standbyAt) {
      s.unproven = true; // so that it is pinged if the vote takes long, and its server knows that the invitation came
    }
    this.#settle(now);
  }

  /** Takes what every batch says. */
  #note(now: number, s: Stream, { window, behindMs, reach, recall, time, timeIsGuess }: Batch): void {
    if (s.looks > 0) {
      s.roundTrip = now - s.pingedAt;
      this.#line.notePing(now, s, s === this.#first);
      // After a stall, TCP may wait as long again before it resends. So the standby's silence counts from now.
      if (s === this.#first && s.silent && this.#second?.looks) this.#second.looks = 1;
    }
    s.quietSince = now;
    s.unproven = false;
    s.looks = 0;
    s.behind = behindMs ?? 0;
    s.reach = reach;
    s.recall = !!recall;
    if (window) s.window = window;
    if (time) this.#idClock.hear({ time, at: now, wall: this.settings.wall?.() ?? 0 }, !!timeIsGuess, { at: s.dialledAt, wall: s.dialledWall });
  }

  /** How late a stream may be with no fault. With only one, a slow line cannot be told from a server that is failing. */
  #behind(s: Stream): number {
    return Math.max(s.behind, this.#second && this.#line.lags ? behindPerLag * this.#line.lag : 0);
  }

  /** When a stream next needs watching. A server gets more time if it is behind or the line lags, or thousands of clients would ping it, and then leave it. */
  #nextLook(s: Stream): number {
    if (!s.welcome) return Infinity;
    const behind = Math.min(this.#behind(s), this.#urgent > 0 ? 2 * step : Infinity); // a lease or a place would run out first
    const each = s === this.#first && this.#second && s.looks < 2 ? step / 2 : step; // a wrong guess costs only a ping
    if (s.looks > 0) {
      if (s.owes || s.sitsOut || this.#urgent > 0) return s.lookedAt + each + behind / 2;
      if (s !== this.#second && s.looks === 1 && this.#second) return s.lookedAt + idleStep * each + behind / 2; // the next look pings the second
      // The second's are random, since a third of all standbys may be lost together.
      return s.lookedAt + Math.max(s === this.#second ? s.idleAfter / idleStep : 0, idleStep * each);
    }
    if (s.owes) return s.quietSince + stepsToPing * each + 2 * behind;
    if (s.sitsOut) return s.quietSince + s.idleAfter / 2 + 2 * behind + idlePerLag * this.#line.lag;
    if ((s.following.size > 0 && !this.#second) || this.#wants === needs.forStandby) return s.quietSince + s.idleAfter + idlePerLag * this.#line.lag;
    if (s.following.size === 0 && !s.owesRecall && !this.settings.listens) return Infinity;
    return s.quietSince + (s.standbyFor ? calmStandby * s.idleAfter : s.idleAfter + calmMore) + idlePerLag * this.#line.lag;
  }

  #watch(now: number, s: Stream): void {
    // An attempt is overdue by what has been read since, and not by the clock, for its answer may be unread.
    // While those before it are still being answered, it may only be waiting its turn on a slow line.
    for (const [tag, call] of s.open) {
      if (s.quietSince - Math.max(call.since, s.advancedAt) <= answerLimit + 2 * Math.max(this.#behind(s), s.roundTrip)) break;
      this.#lose(now, s, tag);
      if (s.window === 0) this.#closeStream(now, s); // nothing bounds what piles up unread there, and only closing discards it
    }
    if (s.closed || now < this.#nextLook(s)) return;
    if (s.looks === 0) return this.#ping(now, s);
    s.looks++;
    s.lookedAt = now;
    if (s === this.#first && this.#second && s.looks === 2) this.#ping(now, this.#second);
    // Silence is no reason to close a stream until another has proved better.
    const mayBeTheLine = s === this.#first || (s === this.#second && !this.#line.isClear(this.#first!));
    if (s.looks > (mayBeTheLine ? stepsToClose : stepsToSilence)) this.#closeStream(now, s);
  }

  #ping(now: number, s: Stream): void {
    if (s.looks > 0) return;
    this.out.ping(s);
    s.looks = 1;
    s.pingedAt = now;
    s.lookedAt = now;
  }

  // Rule 4: keep up to two streams, and put the better one first.

  /** Has the client move on from a stream, as if its server had said so. */
  leave(now: number, s: Stream): void {
    this.#retire(now, s);
    this.#settle(now);
  }

  /** Says that an open stream has ended. */
  broken(now: number, s: Stream): void {
    this.#closeStream(now, s);
    this.#settle(now);
  }

  #inUse(s: Stream): boolean {
    return s === this.#first || s === this.#second;
  }

  /** Puts the better stream first, lets go of those that are no use, and tells the servers. */
  #arrange(now: number): void {
    if (this.#second?.looks === 0) this.#compare(now, this.#first!, this.#second);
    if (this.#second && !this.#keepsSecond(this.#first!, this.#second)) this.#retire(now, this.#second);
    for (const s of [...this.#streams].reverse()) {
      if (!this.#inUse(s) && s.welcome && s.open.size === 0) this.#closeStream(now, s);
    }
    if (this.#first && this.settings.listens) this.#announce(this.#first, this.#second);
  }

  /** Takes no stream for a standby that was opened to reach a shard, or all would stay at that shard's few servers. */
  #keepsSecond(first: Stream, second: Stream): boolean {
    const standsBy = this.settings.standby && standsByFor(second, first) && !needs.isForReach(second.need);
    return first.silent || second.reachesBeyond(first) || standsBy;
  }

  /** Is for a second stream that has answered all its pings. */
  #compare(now: number, first: Stream, second: Stream): void {
    const outrun = first.looks >= 2 && now >= first.pingedAt + swapMargin * Math.max(second.roundTrip - step, this.#behind(second));
    if (outrun && (first.silent || (now >= this.#maySwapAt && !second.cutOff))) this.#swap(now, true);
    else if (!second.cutOff && (first.cutOff || (first.welcome!.draining && !second.welcome!.draining))) {
      if (first.reach?.cutOff) this.#attempts = 0; // they were for any shard, and the second may still miss one
      this.#swap(now, first.strands);
    }
  }

  /** Has the two streams change places. If the first is suspect, its calls are made again. But it stays, since most faults last a second. */
  #swap(now: number, suspect: boolean): void {
    const old = this.#first!;
    this.#putFirst(now, this.#second!);
    this.#second = old;
    if (!suspect) return;
    this.#maySwapAt = now + swapEvery;
    this.#stopFollowing(now, old);
    for (const tag of old.open.keys()) this.#lose(now, old, tag);
    old.unproven = false;
    old.looks = 0;
    this.#ping(now, old);
  }

  #putFirst(now: number, s: Stream): void {
    this.#first = s;
    this.#addresses.welcome = s.welcome;
    this.#sent = false;
    s.need = undefined;
    s.trust();
    this.#hurryRefused(now);
  }

  /** Takes a stream out of use. It may still answer what it has taken. */
  #retire(now: number, s: Stream): void {
    if (!this.#inUse(s)) return;
    const second = this.#second;
    this.#second = undefined;
    if (!second) {
      this.#first = undefined;
      if (!s.silent) this.#beginSearch(now, s);
    } else if (s === second) {
      this.#first!.expect(now); // or all who lost their standbys together would ping together
    } else {
      this.#putFirst(now, second);
      second.expect(now);
      second.unproven = true; // its server may have died unnoticed
    }
    this.#pauseDialling(now);
    this.#stopFollowing(now, s);
    this.#stopAwaitingRecall(now, s);
  }

  #closeStream(now: number, s: Stream): void {
    if (s.closed) return;
    s.closed = true;
    if (s.need === needs.whenSent) this.#sent = false;
    this.#streams = this.#streams.filter((other) => other !== s);
    this.out.close(s);
    this.#retire(now, s);
    for (const tag of s.open.keys()) this.#lose(now, s, tag);
  }

  #stopFollowing(now: number, s: Stream): void {
    for (const tag of [...s.following.keys()].sort((a, b) => a - b)) this.#askAgain(now, s.take(tag)!);
  }

  /** Has the second stream stand by, unless it hears invitations that the first does not, or is at the same server. */
  #announce(first: Stream, second?: Stream): void {
    if (!second) return this.#say(first, 0, 0, 1);
    const sameServer = second.welcome!.server === first.welcome!.server;
    const listens = sameServer || (second.reachesBeyond(first) && (second.looks === 0 || !second.standbyFor));
    this.#say(first, 0, listens ? 0 : second.welcome!.server, calmFirst);
    this.#say(second, listens ? 0 : first.welcome!.server, 0, listens ? calmFirst : calmStandby);
  }

  #say(s: Stream, standbyFor: number, standbyAt: number, calm: number): void {
    if (s.standbyFor !== standbyFor || s.standbyAt !== standbyAt) {
      s.standbyFor = standbyFor;
      s.standbyAt = standbyAt;
      this.out.hello(s);
    }
    if (this.#line.lags) calm *= 2; // or they would take the place of the pings that are put off
    if (s.calm !== calm) this.out.keepAlive(s, calm);
    s.calm = calm;
  }

  /** Notes what an answer shows of its server. */
  #judge(now: number, s: Stream, call: Call, problem?: Problem): void {
    if (call.once) return;
    if (!problem || !passing(problem.code) || problem.fromShard) {
      if (call === s.stranded || !s.strands) s.trust();
      return;
    }
    if (problem.code !== Code.UNAVAILABLE) return;
    call.refusedBy = s;
    this.#refusedUntil = now + answerLimit;
    if (s.reach) return;
    s.doubtedAt = Math.min(s.doubtedAt, now);
    // A lease or a place in a queue has been running out since its call was sent.
    if (call.urgent && now - call.since >= doubtFor) s.stranded = call;
    s.failing = now - s.doubtedAt >= doubtFor || s.strands;
  }

  // Rule 5: open another stream when those are not enough, at the pace of that need.

  /** Looks for a server now, if there is none, without waiting for a call to need one. */
  connect(now: number): void {
    this.#asked = !this.#first;
    this.#barred = false;
    this.#settle(now);
  }

  /** The most pressing reason to open a stream, if there is any. */
  #need(now: number): needs.Need | undefined {
    if (this.#closed || this.#barred) return undefined;
    const first = this.#first;
    if (!first || (first.silent && !speaks(this.#second))) {
      if (this.#asked || this.#held.some((queue) => queue.first) || first?.open.size || first?.following.size || first?.owesRecall) return needs.forCall;
      if (this.settings.listens) return needs.toListen;
      return this.settings.keepsTime ? needs.forTime : undefined;
    }
    if (this.#lacksShard(now, first)) {
      if (this.#urgent > 0) return needs.forWaiter;
      if (first.reach?.cutOff) return this.#knowsOnly(first.address) ? needs.whileCutOffBlindly : needs.whileCutOff;
      return this.#dialsBlindly(first) ? needs.forShardBlindly : needs.forShard;
    }
    if (this.#sent) return needs.whenSent;
    if (first.welcome!.draining) return needs.whileDrained;
    if (this.settings.standby && !this.#second && this.#addresses.elsewhere.length > 0) return this.#hadStandby ? needs.forStandby : needs.forFirstStandby;
    const follows = !this.settings.listens && first.following.size > 0; // the outcomes would have to be asked for again
    return first.address === this.#addresses.home || follows ? undefined : needs.toGoHome;
  }

  /** Whether another server may reach a shard that the client has use for, and that neither stream reaches. */
  #lacksShard(now: number, first: Stream): boolean {
    const refused = now < this.#refusedUntil;
    if ((!refused && !this.settings.listens) || this.#second?.looks) return false;
    if (first.cutOff) return true;
    const second = this.#second;
    if (second && !second.cutOff && !first.reach?.missing.some((shard) => second.reach?.missing.includes(shard))) return false;
    // A call is worth a try at an address that was not named, and a balancer may lead anywhere.
    const anyWillDo = refused || first.address === this.#addresses.proxy;
    return this.#instead.some((address) => anyWillDo || this.#addresses.mayUse(address));
  }

  /** Whether the client can get to the servers that its own has named only by chance. */
  #dialsBlindly(first: Stream): boolean {
    const instead = first.reach?.instead ?? [];
    return instead.length > 0 && !instead.some((address) => address !== first.address && this.#addresses.mayUse(address));
  }

  /** Whether an address stands for several servers, and is all that the client may use. */
  #knowsOnly(address: string): boolean {
    return this.welcome!.servers.length > 1 && this.#addresses.all.every((known) => known === address);
  }

  /** The addresses to which both streams' servers would send the client. */
  get #instead(): string[] {
    const second = this.#second;
    return (this.#first!.reach?.instead ?? []).filter((address) => !second || second.cutOff || second.reach?.instead.includes(address));
  }

  /** Opens a stream if one is needed and due, and returns when one next will be. */
  #seek(now: number): number {
    const need = this.#need(now);
    this.#wants = need;
    if (!need) {
      if (speaks(this.#first) || this.#barred) this.#stopDialling(now); // or else a call may be pausing
      return Infinity;
    }
    if (now - this.#pausedAt > forgetAfter) {
      this.#attempts = 0;
      this.#addresses.tried = [];
    }
    if (now >= this.#dialAt(need)) this.#dial(now, need);
    return this.#dialAt(need);
  }

  #nextDialPause(need: needs.Need): number {
    let attempts = this.#attempts;
    if (need === needs.forCall && this.#urgent === 0 && this.welcome && attempts >= Math.max(need.length, this.welcome.servers.length)) return needs.allDownPause;
    if (need === needs.forShard && attempts > 0) {
      attempts -= Math.max(new Set(this.#first!.reach?.instead).size - 1, 0);
      if (attempts <= 0) return needs.untriedPause;
    }
    return need[Math.min(attempts, need.length - 1)];
  }

  /** A second attempt starts beside one that is slow, since its server may be frozen. But all may be as slow, so the oldest goes on, and the waits double. */
  #dialAt(need: needs.Need): number {
    const stretch = need === needs.forWaiter ? 1 : this.#stretch; // its leader counts on that pace
    const at = Math.max(this.#pausedAt + this.#nextDialPause(need) * stretch, this.#clearAt(need));
    const opening = this.#opening;
    if (opening.length === 0) return at;
    if (need.length === 1) return Infinity;
    const [oldest, newest] = [opening[0].dialledAt, opening.at(-1)!.dialledAt];
    const patience = need === needs.toListen ? dialLimit : Math.max(silence, Math.min(newest - oldest, dialLimit));
    return Math.max(at, newest + (this.#urgent > 0 ? silence : patience));
  }

  /** When the line allows an attempt. Those that can wait do so until the first stream is prompt. */
  #clearAt(need: needs.Need): number {
    if ((need === needs.forStandby || need === needs.toGoHome) && !this.#line.isClear(this.#first!)) return Infinity;
    if (!needs.isForSilence(need) || this.#urgent > 0) return 0; // a lease or a place in a queue cannot wait
    return Math.max(this.#line.retryAt, this.#opening.some((s) => s.connectWithin) ? this.#line.affordsAt : 0);
  }

  /**
   * Makes an attempt's first packet a test of the line: TCP must connect promptly, or it ends there.
   * A client is spared that while it has nothing else to hope for, and within its budget. But two silent streams point to the line.
   */
  #ration(now: number, s: Stream): void {
    this.#line.noteStreams(this.#first, this.#second);
    if (!needs.isForSilence(s.need) || this.#urgent > 0) return;
    s.paid = now >= this.#line.affordsAt || (!this.#first && this.#opening.length === 0);
    if (s.paid) this.#line.spend(now, this.#stretch);
    if (!s.paid || this.#second) s.connectWithin = this.#line.promptly;
  }

  #dial(now: number, need: needs.Need): void {
    this.#hadStandby ||= need === needs.forFirstStandby;
    this.#pauseDialling(now);
    if (needs.isForHome(need) && this.#second?.address === this.#addresses.home) {
      this.#goHome(now);
      return this.#arrange(now);
    }
    if (this.#opening.length > 1) this.#closeStream(now, this.#opening[1]);
    const first = this.#first;
    const instead = needs.isForReach(need) && !first!.cutOff ? this.#instead : [];
    const address = this.#addresses.next(need, this.#attempts, first, instead, this.#streams);
    const s = new Stream(address, need, now, this.settings.wall?.());
    // Leaders hear of it only if it proves to be of use.
    if (this.settings.listens && (needs.isForStandby(need) || needs.isForReach(need))) s.standbyFor = first!.welcome!.server;
    this.#ration(now, s);
    if (need.length > 1) this.#attempts++;
    this.#streams = [...this.#streams, s];
    this.out.connect(s, handshakeLimit);
  }

  #beginSearch(now: number, lost: Stream): void {
    if (lost.reach?.cutOff) {
      this.#leftCutOff = true; // and the search has begun
      this.#addresses.tried.push(lost.address);
      return;
    }
    this.#stopDialling(now);
    this.#attempts = 0;
    this.#addresses.tried = [lost.address];
  }

  get #opening(): Stream[] {
    return this.#streams.filter((s) => !s.welcome);
  }

  #stopDialling(now: number): void {
    for (const s of this.#opening) this.#closeStream(now, s);
  }

  #pauseDialling(now: number): void {
    this.#pausedAt = now;
    this.#stretch = this.#between(1, 3);
  }

  /** Takes a stream's first batch, which has a welcome. */
  opened(now: number, s: Stream, batch: Batch): void {
    if (s.closed) return;
    const [welcome, isNew] = [batch.welcome!, !this.welcome];
    this.#line.refund(now, s, silence, 1);
    s.welcome = welcome;
    s.distance = now - s.dialledAt;
    s.idleAfter = this.#between(idleFrom, idleUntil);
    this.#note(now, s, batch);
    if (!this.#first) this.#addresses.welcome = welcome;
    const settles = welcome.draining && !speaks(this.#first) && this.#attempts > Math.min(this.#addresses.all.length - 1, drainedAfter);
    if (batch.leave && !settles) this.#closeStream(now, s);
    else if (isNew && this.#leavesLeader(s, welcome)) {
      this.#closeStream(now, s);
      this.#attempts = 0;
    } else if (this.#improves(s)) this.#admit(now, s);
    else this.#closeStream(now, s);
    this.#pauseDialling(now);
    this.#settle(now);
  }

  /** Is for a listener's very first server. Leaders carry the log and the links, and followers have time to spare. */
  #leavesLeader(s: Stream, { server, leaders }: Welcome): boolean {
    return this.settings.listens && s.address !== this.settings.first && leaders.includes(server) && this.#addresses.followers.length > 0;
  }

  /** Whether a new stream is better than the second, or than none. */
  #improves(s: Stream): boolean {
    const [first, second] = [this.#first, this.#second];
    if (!first || first.silent) return true;
    if (s.cutOff) return false;
    if (needs.isForHome(s.need) || s.need === needs.whileDrained) return !first.reachesBeyond(s);
    return !second || (s.reachesBeyond(second) && s.reachesBeyond(first));
  }

  #admit(now: number, s: Stream): void {
    this.#stopDialling(now);
    this.#asked = false;
    this.#addresses.settle(s);
    this.#leftCutOff &&= s.cutOff;
    if (!this.#leftCutOff && (!speaks(this.#first) || this.#first!.reach?.cutOff)) this.#attempts = 0;
    if (!this.#first) return this.#putFirst(now, s);
    const old = this.#first;
    // It moves within a site, and keeps its standby.
    if (needs.isForHome(s.need) && this.#second && standsByFor(this.#second, s) && !standsByFor(old, s)) {
      this.#putFirst(now, s);
      return this.#stopFollowing(now, old);
    }
    if (this.#second) this.#retire(now, this.#second);
    this.#second = s;
    this.#first.expect(now);
    this.#hurryRefused(now);
    if (needs.isForHome(s.need)) this.#goHome(now);
  }

  /** Costs no call a wait: the new stream is open before the old one stops taking calls, and the old one answers what it has. */
  #goHome(now: number): void {
    this.#sent = false;
    if (this.#second!.looks === 0 && !this.#first!.reachesBeyond(this.#second!)) this.#swap(now, false);
  }

  /** Says that a stream could not be opened. The problem is the reason, if one is known. */
  failed(now: number, s: Stream, problem?: Problem): void {
    if (s.closed) return;
    this.#line.noteFailure(now, s);
    this.#closeStream(now, s);
    this.#pauseDialling(now);
    const refusal = this.#bar(s.address, problem);
    if (refusal) {
      this.#barred = true;
      this.#asked = false;
      this.#attempts = 0;
      this.#refusedBy.clear();
      this.#endHeld(refusal);
    }
    this.#settle(now);
  }

  /**
   * Notes a failure, and returns why trying on is pointless, if it is. One server's refusal proves nothing, since its own certificate may be at fault.
   * So every address must have been tried, and half must have refused. Once one server has accepted the client's credentials, only being revoked counts.
   */
  #bar(address: string, problem?: Problem): Problem | undefined {
    if (!this.#first && problem?.code === Code.REVOKED) return problem;
    if (this.welcome) return undefined;
    const refused = !!problem && !passing(problem.code);
    if (refused && !this.#refusedBy.get(address)) {
      this.#refusal = problem;
      this.#attempts = 0; // so that wrong credentials are soon reported
    }
    this.#refusedBy.set(address, refused);
    const verdicts = this.#addresses.all.map((address) => this.#refusedBy.get(address));
    return !verdicts.includes(undefined) && 2 * verdicts.filter(Boolean).length >= verdicts.length ? this.#refusal : undefined;
  }
}

function speaks(s?: Stream): boolean {
  return !!s && !s.silent;
}

/** Whether a stream's server will tell it if another's falls silent. */
function standsByFor(s: Stream, other: Stream): boolean {
  return s.welcome!.standbys.includes(other.welcome!.server);
}

function higher(a: bigint, b: bigint): bigint {
  return a > b ? a : b;
}

function micros(ms: number): bigint {
  return BigInt(Math.round(ms * 1000));
}
