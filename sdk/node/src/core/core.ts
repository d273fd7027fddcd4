// This folder is what a client decides: when to repeat a request, hold it back, ping, or move to another
// server. It has no socket, timer or clock. It is a port of internal/clientcore, with the same names, and
// runs that package's scripts. Times are milliseconds by a monotonic clock.
import type { Welcome } from "../gen/tollgate/v1/clearing_pb.js";
import { Code, Fate, type Problem } from "../gen/tollgate/v1/types_pb.js";
import { type Call, heldBack, noServer, passing, Queue, Rank, stillPending, unanswered } from "./call.js";
import { Stream } from "./stream.js";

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
  /** Sends the stream's hello again, because its role has changed. */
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
  /** The address to try first, in place of a random one. */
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
  /** Returns a number that is at least 0 and less than 1. */
  random(): number;
}

/** What the core needs to know of a server's batch, apart from its responses. */
export interface Batch {
  window?: number;
  time?: bigint;
  timeIsGuess?: boolean;
  leave?: boolean;
  takeOver?: boolean;
  check?: boolean;
  /** It has an invitation. */
  invited?: boolean;
  /** The addresses in its welcome, if it has one. */
  servers?: string[];
}

/** A search tries one server at a time until one welcomes the client. */
interface Search {
  stream?: Stream; // none during a pause
  at: number; // when the pause ends
  idle: boolean; // no call has needed it yet
  forTime?: boolean; // nor does the client listen: it is only for keepsTime
  failures: number;
  limit: number; // for the next attempt

  // While a call is urgent, other servers are tried beside a handshake that is slow, each for a short time.
  // The slow one goes on, since all may be as slow. Otherwise a frozen server would hold a waiter for maxLimit.
  second?: Stream;
  secondAt: number; // never, until that is needed

  refusedBy: Map<string, boolean>; // the addresses that were tried before any welcome, and whether each refused the client for good
  refusal?: Problem; // the last such
}

/** A side lasts from a server's own "unavailable" until sideFor after the last one. */
class Side {
  until = 0;

  stream?: Stream; // none unless one is open or being opened
  wantedBy?: Call; // whose refusal led to that stream
  keptUntil = 0;

  tried = ""; // the last address that was taken in turn
  triedAt = 0;
  tries = 0;
  wentBack = false; // the last try was out of turn, so the next is not

  constructor(readonly since = 0) {}
}

/** The held calls of one rank, oldest first. */
class Held extends Queue {
  patience = usualPatience; // of their callers
  passedOver = 0; // since one was last sent
}

// Pauses stay short, because they add to an outage, and a waiter that is silent for long loses its place.
const firstPause = 10;
const maxPause = 500;
// While the oldest fresh call, or read, has been held for over half of its caller's patience, the newest goes first.
// Otherwise, in a long overload, every call is sent just as its caller gives up.
// A caller's patience is taken to be this, unless the last to give up had less.
const usualPatience = 1000;
// A rank that has been passed over this often goes next, so none can starve another.
const maxPassedOver = 8;

// A server that owes an answer is pinged after some steps of silence, and left after some more.
// With a standby, a wrong guess costs little. So the first two steps are half as long, and the second pings the standby.
const usualSilence = 1000;
const stepsToPing = 3;
const stepsToLeave = 7;
const steps = stepsToPing + stepsToLeave;
const step = usualSilence / steps;
// One that owes nothing, but may have something to push, is pinged after a random
// time between these. Its steps are longer, since after an outage it may well be slow.
const [idleFrom, idleUntil] = [3000, 5000];
const idleStep = 500;
// One that has a standby, or can have none, is pinged this much later. A standby is pinged calmStandby times as seldom.
const calmMore = 3000;
const answerLimit = 4000; // servers promise an answer in 2 s

// A client that leaves a slow server makes work for the others: a handshake, an arrival at every leader, and every call
// again. If they are slow too, that keeps them so. So for slowFor after a sign of slowness it bears more silence, in longer steps after the ping:
// twice what it last left a server for, up to guessStretch times the usual. A late answer to a ping proves that a server is slow and
// not dead, so then it bears lateMargin times what that took, up to maxStretch times. While a call is urgent, it bears at most urgentStretch times.
const slowFor = 10_000;
const lateMargin = 8;
const unreadMargin = 2;
const [urgentStretch, guessStretch, maxStretch] = [2, 8, 16];
// A handshake takes at least two round trips, and a call at least one. But a handshake may have been slow at the door, so no more than this is put down to the path.
const maxRoundTrip = 400;

// A server that says only its own "unavailable" may be cut off from the others, so the client
// moves. If a shard is down, moving cures nothing, so each further move waits twice as long.
// That is not so while a call is urgent: the shard may come back at any moment, and soon drops a waiter that it does not hear.
const firstDoubt = 1500;
const maxDoublings = 4;

// The side stream is closed once no call has been refused for this long.
const sideFor = 30_000;
// A stream that has answered an urgent call within keptFor may be a waiter's only way to its leader, which hears that
// server and so counts the waiter's silence. Only an urgent call that has been refused for longer than an election moves it.
const [keptFor, pastElection] = [3000, 3500];
// This is how long a leader bears a waiter's silence.
const backWithin = 6000;

// This spreads out the idle listeners that lose a server together.
const idleSpread = 200;
// A few dead servers are no reason to slow down. But a client that finds more is not alone, and all will be back in the
// same second. So those with nothing to send pause for longer, and all allow a handshake more time, as after a timeout.
const freeFailures = 3;
const maxIdlePause = 2000;
const [secondLimit, queuedLimit, maxLimit] = [1500, 3000, 16_000];
// A drained server still serves. It is used once all the others have failed, or this many.
const drainedAfter = 8;
// A client that wants a server only for its time pauses between these times before each attempt.
const [timeFrom, timeUntil] = [5000, 15_000];

// The first standby is opened at once. Any other comes between these times after a loss, which may have hit a third of all terminals.
const [standbyFrom, standbyUntil] = [10_000, 30_000];
// A swap sends every open call again, so the clients of two overloaded doors must not swap to and fro as fast as they can ping.
const swapEvery = 3000;
// A standby that takes over a step to answer a ping must be this many times faster than the main stream.
const swapMargin = 4;
// While the client bears over swapStretch times the usual silence, only take_over or a prompt standby makes it swap. Slow doors read their sockets in
// bursts, so the first answer proves nothing. Otherwise a voter goes to and fro, each time to the back of the line, and hears no invitation.
const swapStretch = 2;
// While there is a standby, keepalives are this many times further apart.
const [calmMain, calmStandby] = [2, 6];

// A client tries to go home between these times after it moved, and after each failure. By then the rush is over, and it causes no other.
const [homeFrom, homeUntil] = [90_000, 150_000];
// A client that has had to settle for a drained server tries any other instead, and sooner.
const [drainedFrom, drainedUntil] = [10_000, 30_000];

/** One terminal's state. */
export class Core {
  /** Of the main stream, or the last one. */
  welcome?: Welcome;

  #closed = false;
  #wakeAt = Infinity; // of the tick that has been asked for
  #main?: Stream; // takes new attempts
  readonly #retired = new Set<Stream>(); // take none, but still owe answers
  #tried = ""; // the address in use, or tried last
  #used = false; // there has been a main stream
  #moves = 0; // away from "unavailable", since the last useful answer
  #search?: Search;
  #side = new Side();

  // Invariant: a standby exists or is planned only beside a main stream, and stands by for that one.
  #standby?: Stream;
  #standbyAt = Infinity;
  #standbyFailed = false; // the last one never opened
  #maySwapAt = 0; // when a slow main stream may next be left for the standby

  #home = 0; // the first server that it used
  #shards = 0; // the most leaders that any welcome has named
  // Invariant: a return is under way or planned only beside a main stream at another server, or a drained one.
  #returning?: Stream;
  #returnAt = Infinity;

  // Invariant: no call is held that the main stream has room for. Callers bound how many there are.
  readonly #held = Array.from({ length: Rank.AwaitsVote + 1 }, () => new Held("turn")); // by rank
  readonly #timers = new Queue("due"); // the calls that have something to do at a set time
  #urgent = 0; // how many such calls have not ended
  #slowness = 0; // until slowUntil, it takes the place of usualSilence if it is longer
  #slowUntil = 0;
  #count = 0; // of starts and holds
  #lastSerial = 0n;

  // The last time that a server sent, and not the highest: otherwise one server's wrong guess would spoil every later id.
  #idClock?: { time: bigint; at: number; sure: boolean };

  constructor(
    private readonly settings: Settings,
    private readonly out: Effects,
  ) {}

  /** The time for a new payment's id, or 0 if no server has sent one. */
  idTime(now: number): bigint {
    return this.#idClock ? this.#idClock.time + BigInt(Math.floor(now - this.#idClock.at)) : 0n;
  }

  /** When the time that idTime counts on from was heard, or undefined while there is no server to say if it leaps. */
  get idTimeHeardAt(): number | undefined {
    return this.#main && this.#idClock?.at;
  }

  /** A server that has restarted guesses from its own date, until it hears from a leader. Counting on is better than that. */
  #hearTime(now: number, time?: bigint, guess = false): void {
    if (time && !(guess && this.#idClock?.sure)) this.#idClock = { time, at: now, sure: !guess };
  }

  /** Does whatever is due. */
  tick(now: number): void {
    if (now >= this.#wakeAt) this.#wakeAt = Infinity;
    for (const s of [...this.#retired]) this.#watch(now, s);
    if (this.#main) this.#watch(now, this.#main);
    if (this.#standby) this.#watch(now, this.#standby);
    if (this.#side.until <= now) this.#endSide(now);
    if (this.#side.stream) this.#watch(now, this.#side.stream);
    this.#release(now);
    while (this.#timers.first && this.#timers.first.due <= now) this.#attempt(now, this.#timers.first);
    if (this.#search && this.#search.at <= now) this.#tryServer(now, this.#nextAddress());
    if (this.#nextSecondTry <= now) this.#trySecondServer(now, this.#search!);
    if (this.#standbyAt <= now) this.#connectStandby(now);
    if (this.#returnAt <= now) this.#connectHome(now);
    this.#settle(now);
  }

  /** Ends every stream and every call, for good. */
  close(now: number): void {
    this.#closed = true;
    this.#dropStandby();
    this.#endSide(now);
    this.#endSearch(now);
    for (const s of this.#retired) this.#closeStream(now, s);
    if (this.#main) this.#closeStream(now, this.#main);
    this.#endHeld(noServer);
    while (this.#timers.first) this.cancel(now, this.#timers.first);
  }

  /** Ends every event. It sends what there is now room for, and asks for the next tick. */
  #settle(now: number): void {
    if (now >= this.#slowUntil) this.#slowness = 0;
    if (this.#slowness === 0 && this.#main?.steps === 0) this.#main.liftCeiling();
    this.#release(now);
    if (this.#search?.stream && this.#urgent > 0 && this.#search.secondAt === Infinity) this.#search.secondAt = now + usualSilence;
    let next = Math.min(this.#standbyAt, this.#returnAt, this.#nextSecondTry, this.#search?.at ?? Infinity, this.#timers.first?.due ?? Infinity);
    if (this.#side.stream) next = Math.min(next, this.#side.until, this.#nextLook(this.#side.stream));
    if (this.#main) next = Math.min(next, this.#nextLook(this.#main));
    if (this.#standby) next = Math.min(next, this.#nextLook(this.#standby));
    for (const s of this.#retired) next = Math.min(next, this.#nextLook(s));
    if (next >= this.#wakeAt) return;
    this.#wakeAt = next;
    this.out.wake(next);
  }

  #between(low: number, high: number): number {
    return low + this.settings.random() * (high - low);
  }

  #pick(addresses: string[]): string {
    return addresses[Math.floor(this.#between(0, addresses.length))];
  }

  /** A random pause, which doubles with each pause before it. */
  #backoff(before: number, longest: number): number {
    const ceiling = Math.min(firstPause * 2 ** before, longest);
    return this.#between(ceiling / 2, ceiling);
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
    if (s !== this.#main) return false;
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
        if (!this.#main) return this.#end(call, noServer);
        this.#held[call.rank].patience = Math.min(now - call.since, usualPatience);
        return this.#end(call, heldBack);
    }
  }

  /** Takes a response. The driver reports heard for its batch first. */
  answered(now: number, s: Stream, tag: number, { problem, pending, more, offStream }: { problem?: Problem; pending?: boolean; more?: boolean; offStream?: boolean }): void {
    const call = s.take(tag);
    if (!call) return;
    const prompt = !offStream && lateMargin * (now - call.since - s.roundTrip) <= usualSilence;
    if (!pending && !passing(problem?.code)) s.raiseCeiling(now - call.since, prompt); // a door gives those in time however far behind it is
    if (!offStream) s.roundTrip = Math.min(s.roundTrip, now - call.since); // an answer that the driver made up shows nothing of the path
    this.#judge(now, s, call, problem);
    if (call.state !== "ended") {
      if (problem) this.#refused(now, call, problem);
      else if (pending && call.follows) this.#follow(now, s, call, more);
      else this.#end(call);
    }
    this.#closeIfDrained(now, s);
    this.#settle(now);
  }

  #attempt(now: number, call: Call): void {
    if (this.#closed || now >= call.until) this.cancel(now, call);
    else if (this.#goesAside(call)) this.#send(now, this.#side.stream!, call);
    else if (this.#main?.hasRoom(call.rank)) this.#send(now, this.#main, call);
    else this.#hold(now, call);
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
    if (!ownOutage(problem) || !this.#hasBetterStream(call)) pause += problem.retryAfterMs;
    this.#pause(call, problem, now + pause);
  }

  /** Whether a call's next attempt goes to a server that may not share the outage of its last. */
  #hasBetterStream(call: Call): boolean {
    if (call.stream!.aside) return false;
    if (call.stream === this.#main) return this.#goesAside(call) && this.#side.stream!.doubtedAt === Infinity;
    return true;
  }

  /** Waits for the outcome of a payment that is pending. */
  #follow(now: number, s: Stream, call: Call, more?: boolean): void {
    call.pending = true;
    call.unknown = true;
    if (!more || s !== this.#main) return this.#askAgain(now, call);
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
    if (s.aside) call.refusedBy = s; // so that the main stream has the next turn
    if (call.once) this.#end(call, unanswered);
    else this.#pause(call, unanswered, now + this.#nextPause(call));
  }

  #nextPause(call: Call): number {
    call.pauses++;
    return this.#backoff(call.pauses - 1, maxPause);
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

  /** Sends the held calls that there is room for, or looks for a server for them. */
  #release(now: number): void {
    for (let queue = this.#takeTurn(); queue; queue = this.#takeTurn()) {
      const oldest = queue.first!;
      const newestFirst = (oldest.rank === Rank.Fresh || oldest.rank === Rank.Reading) && now - oldest.since > queue.patience / 2;
      this.#attempt(now, newestFirst ? queue.last! : oldest);
    }
    if (this.#held.some((queue) => queue.first)) this.connect(now);
  }

  /** The rank whose call goes next, if any can. */
  #takeTurn(): Held | undefined {
    let next: Held | undefined;
    for (const [rank, queue] of this.#held.entries()) {
      if (!queue.first || !this.#main?.hasRoom(rank)) continue;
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

  // Rule 3: ping a server that owes an answer, and leave it if it stays silent or the standby answers first.

  /** How long a server that owes an answer may now say nothing. */
  get #silence(): number {
    return Math.min(Math.max(usualSilence, this.#slowness), this.#stretched(maxStretch));
  }

  #stretched(times: number): number {
    return (this.#urgent > 0 ? urgentStretch : times) * usualSilence;
  }

  /**
   * Allows for the time that an attempt lies unread at a slow door. Otherwise: each is given up just
   * before its answer comes, and made again; the door serves only attempts that nobody awaits; so it stays slow.
   */
  get #answerLimit(): number {
    return answerLimit + unreadMargin * (this.#silence - usualSilence);
  }

  /**
   * Stretches the wait before a ping. Otherwise: thousands of clients wait for answers; each pings
   * as soon as its last ping is answered; so their doors have time for little else. One slow stream beside a prompt one is no sign of that.
   */
  #pingDelay(usual: number): number {
    const eitherIsPrompt = this.#standby?.welcome && (this.#main!.prompt || this.#standby.prompt);
    return this.#urgent > 0 || eitherIsPrompt ? usual : Math.max(usual, (stepsToPing * this.#silence) / steps / 2);
  }

  /** Heeds only a stream with a window. Without a window, nothing bounds what piles up unread on a slow stream, and only closing it discards that. */
  #noteSlowness(now: number, s: Stream, silence: number): void {
    silence = Math.min(silence, maxStretch * usualSilence);
    if (2 * silence < this.#slowness) return; // a much milder sign does not prolong a worse one, or that might never lapse
    if (silence <= usualSilence || s.window === 0) return;
    this.#slowness = Math.max(this.#slowness, silence);
    this.#slowUntil = now + slowFor;
  }

  /** Takes how much longer than the round trip a ping has taken. */
  #notePing(now: number, s: Stream, late: number): void {
    this.#noteSlowness(now, s, lateMargin * late);
    s.prompt = late <= step / 2 && (s.prompt || s.open.size === 0); // a call's answer may come just after a ping by chance
    if (lateMargin * late <= usualSilence) s.liftCeiling();
  }

  /** When a stream next needs watching. */
  #nextLook(s: Stream): number {
    if (s === this.#standby) {
      if (s.steps > 0) return s.lookedAt + Math.max(this.#main!.idleAfter / 5, this.#silence / steps); // at random, since many may be lost together
      return s.welcome ? s.quietSince + calmStandby * this.#main!.idleAfter : Infinity;
    }
    const paired = s === this.#main && !!this.#standby?.welcome;
    if (s.owes) {
      let each = step;
      if (paired && s.steps < 2) each /= 2;
      // Two servers are more often slow together than dead together.
      else if (paired && this.#standby!.steps > 0) each = Math.max(this.#silence, this.#stretched(guessStretch)) / steps;
      else if (paired && s.swapAt !== Infinity && this.#standby!.prompt) each = step; // the swap will soon be due
      else if (s.steps > 0) each = this.#silence / steps;
      return s.steps > 0 ? s.lookedAt + each : s.quietSince + this.#pingDelay(stepsToPing * each);
    }
    if (s.aside || (!this.settings.listens && s.following.size === 0)) return Infinity;
    if (s.steps > 0) return s.lookedAt + idleStep;
    const calm = paired || (!this.#standby && this.#standbyAt === Infinity && s.following.size === 0);
    return s.quietSince + s.idleAfter + (calm ? calmMore : 0); // the standby's server should tell of a fault, but may be lost itself
  }

  #watch(now: number, s: Stream): void {
    // An attempt is overdue by what has been read since, and not by the clock, for its answer may be unread.
    for (const [tag, call] of s.open) {
      if (s.quietSince - call.since <= this.#answerLimit) break;
      this.#lose(now, s, tag);
    }
    this.#closeIfDrained(now, s);
    if (s.closed || now < this.#nextLook(s)) return;
    if (s === this.#main && this.#swapIsDue(now)) return this.#swap(now, s, this.#standby!);
    if (s.steps === stepsToLeave) {
      if (s === this.#main) this.#noteSlowness(now, s, Math.min(2 * this.#silence, guessStretch * usualSilence));
      return this.#closeStream(now, s);
    }
    if (s.steps === 0) {
      this.out.ping(s);
      s.pingedAt = now;
    }
    const due = s.pingedAt + s.roundTrip;
    if (s.lookedAt <= due && due < now) s.setCeiling(); // the first look at a ping that is late
    s.steps++;
    s.lookedAt = now;
    if (s === this.#main && s.steps === 2 && this.#standby?.welcome && this.#standby.steps === 0) this.#ping(now, this.#standby);
  }

  /** Starts to watch a stream that was not suspected. */
  #ping(now: number, s: Stream): void {
    this.out.ping(s);
    s.unproven = true;
    s.steps = 1;
    s.pingedAt = now;
    s.lookedAt = now;
  }

  // Rule 4: move when told to, or when a server says only its own "unavailable".

  /** Takes each batch after a stream's first, even an empty one. */
  heard(now: number, s: Stream, { window, time, timeIsGuess, leave, takeOver, check, invited, servers }: Batch): void {
    const asked = s.steps > 0;
    // With nothing else to come, this is the ping's own answer.
    if (asked && s.open.size === 0 && s.following.size === 0 && !invited) s.roundTrip = Math.min(s.roundTrip, now - s.pingedAt);
    if (asked) this.#notePing(now, s, now - s.pingedAt - s.roundTrip);
    if (asked && s === this.#standby && this.#main!.steps > 1) this.#planSwap(now, this.#main!, s);
    s.heard(now);
    this.#hearTime(now, time, timeIsGuess);
    if (window) s.window = window;
    if (servers?.length) this.#learnAddresses(s, servers);
    if (s === this.#standby && leave) this.#closeStream(now, s);
    else if (s === this.#standby && (takeOver || this.#swapIsDue(now))) this.#swap(now, this.#main!, s);
    else if (s === this.#standby && check && this.#main!.steps === 0) this.#ping(now, this.#main!);
    else if (s === this.#side.stream && leave) this.#retireSide(now);
    else if (s === this.#main && leave) {
      this.#retire(now, s);
      this.#closeIfDrained(now, s);
    } else if (s === this.#main && invited && this.#standby?.welcome) {
      s.unproven = true; // so that it is pinged if the vote takes long, and knows that the invitation came
    }
    this.#settle(now);
  }

  /** Says that an open stream has ended. */
  broken(now: number, s: Stream): void {
    this.#closeStream(now, s);
    this.#settle(now);
  }

  /** Decides, from an answer, whether to stay with the server in use. */
  #judge(now: number, s: Stream, call: Call, problem?: Problem): void {
    if (s === this.#side.stream) return this.#judgeSide(now, s, call, problem);
    if (s !== this.#main || call.once) return;
    if (ownOutage(problem)) {
      // A place in a queue, a lease or a vote is running out, and has been since it was sent.
      const since = call.rank === Rank.Finishing ? Math.max(call.since, s.usefulAt) : now;
      s.doubtedAt = Math.min(s.doubtedAt, since);
      if (!this.#mustMove(now, s, call, problem!)) return this.#stranded(now, s, call, problem!);
      this.#moves++;
      this.#retire(now, s);
      if (now >= this.#side.keptUntil) this.#endSide(now); // the main stream does the searching now
    } else if (useful(problem)) {
      s.usefulAt = now;
      s.doubtedAt = Infinity;
      this.#moves = 0;
      call.refusedBy = undefined;
    }
  }

  #mustMove(now: number, main: Stream, call: Call, problem: Problem): boolean {
    if (problem.fate === Fate.REFUSED && this.#servedAside(now, call)) return false;
    return now - main.doubtedAt >= firstDoubt << (this.#urgent > 0 ? 0 : Math.min(this.#moves, maxDoublings));
  }

  /** Stops using the main stream, which may still answer what it has taken. */
  #retire(now: number, s: Stream): void {
    this.#main = undefined;
    this.#dropReturn();
    this.#retired.add(s);
    for (const tag of s.following.keys()) this.#askAgain(now, s.take(tag)!);
    if (this.#standby?.welcome) return this.#promoteStandby(now, this.#standby);
    this.#dropStandby();
    if (this.#closed) return;
    if (this.settings.listens) {
      this.#search = { ...this.#newSearch(), at: now + this.#between(0, idleSpread), idle: true };
    } else if (this.settings.keepsTime) {
      this.#search = { ...this.#newSearch(), at: now + this.#between(timeFrom, timeUntil), idle: true, forTime: true, limit: queuedLimit };
    }
  }

  #closeIfDrained(now: number, s: Stream): void {
    if (s !== this.#main && s !== this.#standby && s !== this.#side.stream && s.open.size === 0) this.#closeStream(now, s);
  }

  #closeStream(now: number, s: Stream): void {
    if (s.closed) return;
    s.closed = true;
    this.out.close(s);
    if (s === this.#standby) this.#lostStandby(now, s);
    else if (s === this.#returning) this.#planReturn(now);
    else if (s === this.#side.stream) this.#forgetSideStream();
    else if (s === this.#main) this.#retire(now, s);
    this.#retired.delete(s);
    for (const tag of s.open.keys()) this.#lose(now, s, tag);
  }

  // A server may be cut off from some shards, and go on serving the others. Moving is no cure: if it is a shard that is
  // cut off, only its own servers reach it, and they reach no other. So the main stream stays, and a side stream
  // to another server carries the calls that it refuses. The side stream never listens.

  /** Whether a call's next attempt is for the side stream. One that both streams refuse tries them by turns. */
  #goesAside(call: Call): boolean {
    const s = this.#side.stream;
    return !!s?.welcome && !!call.refusedBy && call.refusedBy !== s && s.hasRoom(call.rank);
  }

  /**
   * Whether the side stream serves a waiter, and has yet to refuse this call.
   * Then the main stream stays. Otherwise a lull in other calls would let the waiter draw it across the cut.
   */
  #servedAside(now: number, call: Call): boolean {
    return now < this.#side.keptUntil && call.refusedBy !== this.#side.stream;
  }

  /** Takes a server's own "unavailable" that has not moved the main stream. */
  #stranded(now: number, s: Stream, call: Call, problem: Problem): void {
    if (!call.refusedBy) call.refusedAt = now;
    call.refusedBy = s;
    if (problem.fate !== Fate.REFUSED && !call.urgent) return; // it timed out at the door: overload causes that, and handshakes add to it
    if (this.#side.until <= now && !this.#side.stream) this.#side = new Side(now);
    this.#side.until = now + sideFor;
    if (!this.#needsAnotherSide(now, s, call)) return;
    this.#retireSide(now);
    this.#connectSide(now, this.#main!, call);
  }

  /** Keeps to the pace at which a client with no other work would move, since the shard may be down for everybody. */
  #needsAnotherSide(now: number, s: Stream, call: Call): boolean {
    const side = this.#side;
    const wait = firstDoubt << (side.tries > 0 && !call.urgent ? Math.min(side.tries - 1, maxDoublings) : 0);
    if (!this.#main || now < Math.max(side.since, side.triedAt) + wait) return false;
    if (!side.stream) return this.#mainStays(this.#main);
    if (s !== side.stream) return false;
    return now >= side.keptUntil || (call.urgent && now - call.refusedAt >= pastElection);
  }

  /**
   * Whether something has ended the main stream's doubt during the outage. If not, it will move, and needs no side.
   * A useful answer does that, and so does a swap: two servers that are cut off from each other both say take_over, every second.
   */
  #mainStays(main: Stream): boolean {
    return Math.max(main.usefulAt, this.#swappedAt) > this.#side.since;
  }

  /** It is negative until the first swap. */
  get #swappedAt(): number {
    return this.#maySwapAt - swapEvery;
  }

  #connectSide(now: number, main: Stream, call: Call): void {
    const side = this.#side;
    side.wentBack = this.#goesBack(now, call);
    const address = side.wentBack ? this.#standby!.address : this.#nextSideAddress(main);
    side.tries++;
    side.triedAt = now;
    side.wantedBy = call;
    side.stream = new Stream(address);
    side.stream.aside = true;
    side.stream.dialledAt = now;
    this.out.connect(side.stream, secondLimit + 4 * main.roundTrip);
  }

  /**
   * Whether to try the server that a swap has just left. Otherwise: a waiter is at its cut-off shard's door; the standby
   * takes over across the cut; the leader hears that door, and so drops the waiter before the side stream finds it.
   */
  #goesBack(now: number, call: Call): boolean {
    return call.urgent && !!this.#standby?.welcome && !this.#side.wentBack && this.#swappedAt > Math.max(this.#side.triedAt, now - backWithin);
  }

  /** Takes the servers in the order of a search, from the one after the main stream's. */
  #nextSideAddress(main: Stream): string {
    const side = this.#side;
    const all = scattered(this.#allAddresses());
    const after = (address: string) => all[(all.indexOf(address) + 1) % all.length];
    side.tried = after(side.tried || main.address);
    if (side.tried === main.address) side.tried = after(side.tried);
    return side.tried;
  }

  /** Cuts short the pause of one call, which shows whether the stream is of use. The others come in their own time. */
  #openedSide(now: number, s: Stream): void {
    s.quietSince = now;
    const call = this.#side.wantedBy!;
    if (call.state === "pausing" && this.#goesAside(call)) this.#attempt(now, call);
  }

  /** Is judge for an answer on the side stream. */
  #judgeSide(now: number, s: Stream, call: Call, problem?: Problem): void {
    if (ownOutage(problem)) {
      s.doubtedAt = Math.min(s.doubtedAt, now);
      this.#stranded(now, s, call, problem!);
    } else if (useful(problem)) {
      s.doubtedAt = Infinity;
      if (call.urgent) this.#side.keptUntil = now + keptFor;
    }
  }

  /** Stops using the side stream, which may still answer what it has taken. */
  #retireSide(now: number): void {
    const s = this.#side.stream;
    this.#forgetSideStream();
    if (!s) return;
    this.#retired.add(s);
    this.#closeIfDrained(now, s);
  }

  #forgetSideStream(): void {
    this.#side.stream = undefined;
    this.#side.keptUntil = 0;
  }

  /** Leaves no side stream, and forgets the outage. */
  #endSide(now: number): void {
    this.#retireSide(now);
    this.#side = new Side();
  }

  // Finding a server.

  /** Starts a search if there is no server, or hurries one that was idle. One that was for the time is too slow for a call. */
  connect(now: number): void {
    if (this.#main || this.#closed || this.#search?.idle === false) return;
    if (this.#search?.forTime) {
      if (this.#search.stream) {
        this.#search.stream.closed = true;
        this.out.close(this.#search.stream);
      }
      this.#search = undefined;
    }
    this.#search ??= this.#newSearch();
    this.#search.idle = false;
    if (!this.#search.stream) this.#tryServer(now, this.#nextAddress());
  }

  /** Takes a stream's first batch, which has a welcome. */
  opened(now: number, s: Stream, welcome: Welcome, { window = 0, time, timeIsGuess, leave }: Batch): void {
    if (s.closed) return;
    if (leave && !this.#settlesFor(s, welcome)) return this.failed(now, s, undefined, false);
    s.welcome = welcome;
    s.window = window;
    s.roundTrip = Math.min((now - s.dialledAt) / 2, maxRoundTrip);
    if (this.#spare(s)) s.roundTrip = Math.max(s.roundTrip, this.#main!.roundTrip); // until it shows otherwise, it is no nearer than the server in use
    this.#hearTime(now, time, timeIsGuess);
    if (s === this.#standby) this.#openedStandby(now, s);
    else if (s === this.#returning) this.#openedHome(now, s);
    else if (s.aside) this.#openedSide(now, s);
    else this.#found(now, s, welcome);
    this.#settle(now);
  }

  /** Says that a stream could not be opened, and why if that is known. */
  failed(now: number, s: Stream, problem: Problem | undefined, timedOut: boolean): void {
    if (s.closed) return;
    const spare = this.#spare(s);
    this.#closeStream(now, s);
    if (!spare && !s.aside) this.#attemptFailed(now, s, problem, timedOut);
    this.#settle(now);
  }

  /** Learns the addresses in a welcome that says leave, and says whether to stay all the same. */
  #settlesFor(s: Stream, welcome: Welcome): boolean {
    if (this.#spare(s) || s.aside) return false;
    if (!this.#used) this.welcome = welcome;
    return welcome.draining && this.#search!.failures >= Math.min(this.#allAddresses().length - 1, drainedAfter);
  }

  #spare(s: Stream): boolean {
    return s === this.#standby || s === this.#returning;
  }

  #newSearch(): Search {
    return { at: 0, idle: false, failures: 0, limit: Math.min(this.#silence, queuedLimit), secondAt: Infinity, refusedBy: new Map() };
  }

  /** Gives up every attempt but the one that has succeeded, if any. */
  #endSearch(now: number, found?: Stream): void {
    for (const s of [this.#search?.stream, this.#search?.second]) {
      if (s && s !== found) this.#closeStream(now, s);
    }
    this.#search = undefined;
  }

  get #nextSecondTry(): number {
    const search = this.#search;
    return search?.stream && this.#urgent > 0 && !search.second && search.limit > secondLimit ? search.secondAt : Infinity;
  }

  #trySecondServer(now: number, search: Search): void {
    this.#tried = this.#nextAddress();
    if (this.#tried === search.stream!.address) this.#tried = this.#nextAddress();
    search.second = new Stream(this.#tried);
    search.second.dialledAt = now;
    this.out.connect(search.second, secondLimit);
  }

  #tryServer(now: number, address: string): void {
    const search = this.#search!;
    this.#tried = address;
    search.stream = new Stream(address);
    search.stream.dialledAt = now;
    search.at = Infinity;
    this.out.connect(search.stream, search.limit);
  }

  /** Starts at a random server, in another site if it can, since whatever was wrong may be wrong with the whole site. Then takes them in turn. */
  #nextAddress(): string {
    const { first } = this.settings;
    const starting = this.#search!.failures === 0;
    if (starting && first && !this.#tried) return first;
    if (starting && this.#otherSites().length > 0) return this.#pick(this.#otherSites());
    const all = scattered(this.#allAddresses());
    if (starting && all.length > 1) return this.#pick(all.filter((address) => address !== this.#tried));
    return all[(all.indexOf(this.#tried) + 1) % all.length];
  }

  /** Those that were given, and then those that were learnt, each once. */
  #allAddresses(): string[] {
    const { servers, onlyThese } = this.settings;
    return [...new Set([...servers, ...(onlyThese ? [] : (this.welcome?.servers ?? []))])];
  }

  /** Takes the addresses from a stream's later welcome. */
  #learnAddresses(s: Stream, servers: string[]): void {
    const updated = { ...s.welcome!, servers };
    if (this.welcome === s.welcome) this.welcome = updated;
    s.welcome = updated;
  }

  /** Those of the last welcome's servers that are wanted, and may be used. */
  #addresses(wanted: (server: number) => boolean): string[] {
    const { servers, onlyThese } = this.settings;
    return (this.welcome?.servers ?? []).filter((address, i) => wanted(i + 1) && (!onlyThese || servers.includes(address)));
  }

  #otherSites(): string[] {
    return this.#addresses((server) => this.welcome!.standbys.includes(server));
  }

  /** Tries a follower if a listener's first server leads, since followers have time to spare. Later on, any server that answers is good enough. */
  #found(now: number, s: Stream, welcome: Welcome): void {
    const choosy = !this.welcome && this.settings.listens && s === this.#search!.stream && s.address !== this.settings.first;
    this.welcome = welcome;
    const followers = this.#addresses((server) => !welcome.leaders.includes(server));
    if (choosy && welcome.leaders.includes(welcome.server) && followers.length > 0) {
      this.#closeStream(now, s);
      return this.#tryServer(now, this.#pick(followers));
    }
    this.#endSearch(now, s);
    const first = !this.#used;
    this.#use(now, s);
    this.#planStandby(now, first);
  }

  #use(now: number, s: Stream): void {
    this.#used = true;
    this.#main = s;
    this.#tried = s.address;
    this.welcome = s.welcome;
    s.quietSince = now;
    s.idleAfter = this.#between(idleFrom, idleUntil);
    s.doubtedAt = Infinity;
    this.#planReturn(now);
  }

  #attemptFailed(now: number, s: Stream, problem: Problem | undefined, timedOut: boolean): void {
    const search = this.#search!;
    if (problem?.code === Code.REVOKED || this.#barred(search, s.address, problem)) {
      this.#endSearch(now);
      this.#endHeld(problem?.code === Code.REVOKED ? problem : search.refusal!);
    } else if (s === search.second) {
      search.second = undefined;
      search.failures++;
      search.secondAt = now + this.#backoff(search.failures, maxPause);
    } else if (search.refusedBy.get(s.address) && search.failures < this.settings.servers.length) {
      search.failures++; // with no pause, so that wrong credentials are soon reported
      this.#tryServer(now, this.#nextAddress());
    } else {
      this.#searchOn(now, timedOut);
    }
  }

  /**
   * Notes a failure, and says whether trying on is pointless. One server's refusal proves nothing,
   * since its own certificate may be at fault. So every address must have been tried, and half must have refused.
   * Once one server has accepted the client's credentials, another's refusal of them is taken for that server's fault.
   */
  #barred(search: Search, address: string, problem?: Problem): boolean {
    if (this.welcome) return false;
    const refused = !!problem && !passing(problem.code);
    search.refusedBy.set(address, refused);
    if (refused) search.refusal = problem;
    const all = this.#allAddresses();
    return all.every((each) => search.refusedBy.has(each)) && 2 * all.filter((each) => search.refusedBy.get(each)).length >= all.length;
  }

  #searchOn(now: number, timedOut: boolean): void {
    const search = this.#search!;
    search.stream = undefined;
    search.at = now;
    search.failures++;
    if (search.forTime) {
      search.at += this.#between(timeFrom, timeUntil);
      return;
    }
    if (timedOut) search.limit = Math.min(search.limit * 1.5, maxLimit);
    if (search.failures <= freeFailures) return;
    search.at += this.#backoff(search.failures - freeFailures - 1, search.idle ? maxIdlePause : maxPause);
    search.limit = Math.max(search.limit, queuedLimit);
  }

  // Clients start evenly spread, but faults drive them from whole sites, and after a blackout
  // they pile up at the doors that open first. So each goes home again, to the first server that it used.

  /** Follows each change of the main stream, and each failure to return. */
  #planReturn(now: number): void {
    const { server, leaders, draining } = this.welcome!;
    if (!draining) this.#home ||= server;
    this.#shards = Math.max(this.#shards, leaders.length);
    this.#returning = undefined;
    if (draining) this.#returnAt = now + this.#between(drainedFrom, drainedUntil);
    else this.#returnAt = server === this.#home ? Infinity : now + this.#between(homeFrom, homeUntil);
  }

  #connectHome(now: number): void {
    this.#returnAt = Infinity;
    const choices = this.#addresses((server) => server === this.#home || this.welcome!.draining);
    if (choices.length === 0) return;
    this.#returning = new Stream(this.#pick(choices));
    this.#returning.dialledAt = now;
    this.out.connect(this.#returning, queuedLimit);
  }

  /** Costs no call a wait: the new stream is open before the old one stops taking calls, and the old one answers what it has. */
  #openedHome(now: number, s: Stream): void {
    // A server that is cut off still welcomes. An idle listener that went there would hear no invitation.
    if (s.welcome!.leaders.length < Math.max(1, this.#shards)) return this.#closeStream(now, s);
    const old = this.#main!;
    this.#returning = undefined;
    this.#dropStandby();
    this.#retire(now, old);
    this.#search = undefined;
    this.#use(now, s);
    this.#planStandby(now, true);
    this.#closeIfDrained(now, old);
  }

  /** Leaves no return, and no plan for one. */
  #dropReturn(): void {
    if (this.#returning) {
      this.#returning.closed = true;
      this.out.close(this.#returning);
    }
    this.#returning = undefined;
    this.#returnAt = Infinity;
  }

  // A standby is an idle stream to another site. It takes over when its server says that the one in use has fallen silent,
  // or when it answers a ping sooner. Most faults last a second, so the two change places and neither is closed.

  /** It is calm unless a fault has forced a move, which others may be making too. */
  #planStandby(now: number, calm: boolean): void {
    if (!this.settings.standby || this.#otherSites().length === 0) return;
    if (calm) this.#connectStandby(now);
    else this.#standbyAt = now + this.#between(standbyFrom, standbyUntil);
  }

  #connectStandby(now: number): void {
    this.#standbyAt = Infinity;
    if (this.#otherSites().length === 0) return; // they have moved to addresses that may not be used
    const { server, standbys, leaders } = this.welcome!;
    const followers = this.#addresses((other) => standbys.includes(other) && !leaders.includes(other)); // leaders have enough to do
    this.#standby = new Stream(this.#pick(followers.length > 0 && !this.#standbyFailed ? followers : this.#otherSites()), server);
    this.#standby.dialledAt = now;
    this.out.connect(this.#standby, maxLimit);
  }

  #openedStandby(now: number, s: Stream): void {
    if (!s.welcome!.standbys.includes(this.welcome!.server)) return this.#closeStream(now, s); // it does not watch that server
    this.#main!.expect(now);
    s.heard(now);
    this.#pair(this.#main!, s);
  }

  /** Tells the main stream's server where the standby is. */
  #pair(main: Stream, standby: Stream): void {
    main.standbyFor = 0;
    main.standbyAt = standby.welcome!.server;
    this.out.hello(main);
    this.out.keepAlive(main, calmMain);
    this.out.keepAlive(standby, calmStandby);
  }

  /** Follows the standby's answer to a ping, while the main stream's is still awaited. */
  #planSwap(now: number, main: Stream, standby: Stream): void {
    const took = now - standby.pingedAt;
    main.swapAt = took > step ? main.pingedAt + swapMargin * took : now;
  }

  #swapIsDue(now: number): boolean {
    if (!this.#standby?.prompt && this.#silence > swapStretch * usualSilence) return false;
    return !!this.#standby?.welcome && now >= Math.max(this.#main!.swapAt, this.#maySwapAt);
  }

  /** Makes the standby the main stream, and the main stream the standby, which is closed unless it speaks soon. */
  #swap(now: number, old: Stream, s: Stream): void {
    this.#dropReturn();
    old.swapAt = Infinity;
    this.#standby = old;
    this.#use(now, s);
    this.#maySwapAt = now + swapEvery;
    this.#pair(s, old);
    old.standbyFor = s.welcome!.server;
    old.standbyAt = 0;
    this.out.hello(old);
    this.#ping(now, old);
    for (const tag of old.following.keys()) this.#askAgain(now, old.take(tag)!);
    for (const tag of old.open.keys()) this.#lose(now, old, tag);
  }

  /** Watches the new main stream until it speaks, since its server may have died unnoticed. */
  #promoteStandby(now: number, s: Stream): void {
    this.#standby = undefined;
    this.#use(now, s);
    this.#planStandby(now, false);
    s.unproven = true;
    s.standbyFor = 0;
    this.out.hello(s);
    this.out.keepAlive(s, 1);
  }

  #lostStandby(now: number, s: Stream): void {
    if (s.welcome) {
      this.out.keepAlive(this.#main!, 1);
      this.#main!.expect(now); // or all who lost their standbys together would ping together
      this.#main!.standbyAt = 0;
      this.out.hello(this.#main!);
    }
    this.#main!.swapAt = Infinity;
    this.#standbyFailed = !s.welcome;
    this.#standby = undefined;
    this.#planStandby(now, false);
  }

  /** Leaves no standby, and no plan for one. */
  #dropStandby(): void {
    if (this.#standby) {
      this.#standby.closed = true;
      this.out.close(this.#standby);
    }
    this.#standby = undefined;
    this.#standbyAt = Infinity;
  }
}

/**
 * Takes addresses from each half of a list by turns. Servers are listed by shard, so neighbours fail together, and a
 * search that took them in order would wait for each of a silent shard's. Fewer than six are not two shards, and keep their order.
 */
function scattered(all: string[]): string[] {
  if (all.length < 6) return all;
  const half = Math.ceil(all.length / 2);
  const [front, back] = [all.slice(0, half), all.slice(half)];
  if (back.length === half) back.unshift(back.pop()!); // the halves may repeat the same run of sites, so one is shifted
  return front.flatMap((address, i) => (i < back.length ? [address, back[i]] : [address]));
}

function ownOutage(problem?: Problem): boolean {
  return problem?.code === Code.UNAVAILABLE && !problem.fromShard;
}

/** Whether an answer shows that its server is in touch with a shard. */
function useful(problem?: Problem): boolean {
  return !passing(problem?.code) || !!problem?.fromShard;
}

function micros(ms: number): bigint {
  return BigInt(Math.round(ms * 1000));
}

function higher(a: bigint, b: bigint): bigint {
  return a > b ? a : b;
}
