import type { Credentials } from "./credentials.js";
import type { Welcome } from "./gen/tollgate/v1/clearing_pb.js";
import { sleep, unlessAborted } from "./signals.js";
import { Stream } from "./stream.js";

const connectLimitMs = 8000;

/** A stream that its server has greeted. */
export interface Greeted {
  stream: Stream;
  welcome: Welcome;
}

/** Keeps an idle stream to another site, whose server says when that of the main stream has fallen silent. */
export class Standby {
  readonly #ending = new AbortController();
  #ready?: Greeted;

  /** The first standby of a client comes within a second. */
  constructor(
    private readonly main: Greeted,
    private readonly credentials: Credentials,
    first: boolean,
  ) {
    if (main.welcome.standbys.length > 0) void this.#keep(first ? Math.random() * 1000 : pauseAfterLoss());
  }

  probe(): void {
    this.#ready?.stream.probe();
  }

  /** Hands over the stream, if there is one, and makes no more. */
  take(): Greeted | undefined {
    const ready = this.#ready;
    this.#ready = undefined;
    this.#ending.abort();
    return ready?.stream.usable ? ready : undefined;
  }

  async #keep(firstPauseMs: number): Promise<void> {
    for (let pauseMs = firstPauseMs; await sleep(pauseMs, this.#ending.signal); pauseMs = pauseAfterLoss()) {
      await this.#standBy();
    }
  }

  /** Makes one standby, and returns when it has failed or is lost. */
  async #standBy(): Promise<void> {
    const { server, servers, standbys } = this.main.welcome;
    const place = standbys[Math.floor(Math.random() * standbys.length)];
    const stream = new Stream(servers[place - 1], this.credentials, { standbyFor: server });
    const limit = AbortSignal.timeout(connectLimitMs);
    const welcome = await unlessAborted(stream.welcome, limit, this.#ending.signal).catch(() => undefined);
    // A server that does not offer to swap roles may be too old to know of standbys.
    if (!welcome?.standbys.includes(server) || this.#ending.signal.aborted) return stream.close();
    this.#ready = { stream, welcome };
    void stream.takeOver.then(() => this.main.stream.giveUp());
    await stream.lost;
  }
}

// A loss may have hit a third of all terminals, which must not shake hands at once.
function pauseAfterLoss(): number {
  return 1000 + Math.random() * 29_000;
}
