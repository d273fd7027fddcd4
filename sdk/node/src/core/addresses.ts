import type { Welcome } from "../gen/tollgate/v1/clearing_pb.js";
import type { Settings } from "./core.js";
import { isForHome, isForStandby, type Need } from "./needs.js";
import type { Stream } from "./stream.js";

/** How many servers a shard may have. They are listed together. */
const mostReplicas = 5;

/** Where a client may go, and where it has been. */
export class Addresses {
  /** Of the first stream, or the last one. */
  welcome?: Welcome;
  /** Where the client first settled, or was last sent. */
  home?: string;
  tried: string[] = [];
  /** An address that has served, and is no server's own. */
  proxy?: string;
  #begun = false;

  constructor(private readonly settings: Settings) {
    this.home = settings.first;
  }

  mayUse(address: string): boolean {
    return !this.settings.onlyThese || this.settings.servers.includes(address);
  }

  /** A welcome lists an address for each server's number. Several may have the same one. */
  #of(wanted: (server: number) => boolean): string[] {
    return [...new Set(this.welcome?.servers.filter((address, i) => wanted(i + 1) && this.mayUse(address)))];
  }

  get #listed(): string[] {
    return this.#of(() => true);
  }

  get elsewhere(): string[] {
    return this.#of((server) => this.welcome!.standbys.includes(server));
  }

  get followers(): string[] {
    return this.#of((server) => !this.welcome!.leaders.includes(server));
  }

  /** Those that were learnt and those that were given. */
  get all(): string[] {
    return [...new Set([...this.#listed, ...this.settings.servers])];
  }

  /** Chooses the address for an attempt. */
  next(need: Need, attempts: number, first: Stream | undefined, instead: string[], streams: Stream[]): string {
    let address: string;
    if (this.home && (isForHome(need) || !this.#begun)) address = this.home;
    // A balancer may be the only way in, so it has every other turn. It has the first unless it is silent, as another name for a frozen server would be.
    else if (this.proxy && (attempts % 2 === 0 ? !first : first?.silent)) address = this.proxy;
    else address = this.#pickUntried(this.#choices(need, attempts, instead.filter((address) => this.mayUse(address))), attempts, streams);
    this.#begun = true;
    this.tried.push(address);
    return address;
  }

  /** Lists of addresses for what is needed, the best first. The last is not empty. */
  #choices(need: Need, attempts: number, instead: string[]): string[][] {
    if (instead.length > 0) {
      const { all } = this; // any other is behind the doors, and may be closed to terminals
      return [instead.filter((address) => all.includes(address)), instead];
    }
    const { elsewhere, followers } = this;
    const best = elsewhere.filter((address) => followers.includes(address));
    if (isForStandby(need)) return [best, elsewhere];
    // Whatever was wrong may be wrong with the whole site.
    return attempts === 0 ? [best, followers, this.#listed, this.all] : [this.#listed, this.all];
  }

  /** When all have been tried, it begins again. */
  #pickUntried(choices: string[][], attempts: number, streams: Stream[]): string {
    for (let round = 0; round < 2; round++) {
      for (const addresses of choices) {
        const left = addresses.filter((address) => !this.tried.includes(address) && !streams.some((s) => s.address === address));
        if (left.length > 0) return this.#pick(attempts === 0 ? left : this.#apartFromLast(left));
      }
      this.tried = [];
    }
    return this.#pick(choices.at(-1)!);
  }

  /** Leaves out, if it can, the addresses that may be of the same shard as the last attempt's, since a whole shard may be frozen. */
  #apartFromLast(addresses: string[]): string[] {
    if (this.tried.length === 0) return addresses;
    const { all } = this;
    const last = all.indexOf(this.tried.at(-1)!);
    const apart = addresses.filter((address) => Math.abs(all.indexOf(address) - last) >= mostReplicas);
    return apart.length > 0 ? apart : addresses;
  }

  #pick(addresses: string[]): string {
    return addresses[Math.floor(this.settings.random() * addresses.length)];
  }

  /** Follows the opening of a stream that is kept. */
  settle(s: Stream): void {
    if (!s.welcome!.servers.includes(s.address)) this.proxy = s.address;
    if (!s.welcome!.draining) this.home ??= s.address;
  }

  /** Makes an address the home, if a stream's server can send the client there. */
  moveHome(from: Stream, to: string): boolean {
    if (from.address === this.proxy || !this.mayUse(to)) return false;
    this.home = to;
    return true;
  }

  /** Takes a later welcome. A door that has been added takes its share of the terminals, and those of one that has gone find other homes. */
  learn(welcome: Welcome): void {
    const before = this.welcome!.servers;
    this.welcome = welcome;
    const listed = this.#listed;
    if (listed.length === 0) return;
    const drawn = this.#pick(listed);
    const added = !before.includes(drawn) && !this.settings.first;
    if (added || (before.includes(this.home!) && !listed.includes(this.home!))) this.home = drawn;
  }
}
