/**
 * A reason to open a stream. It is the pauses before each attempt, of which the last repeats.
 * Each is made up to three times as long, at random, since thousands may have the same need.
 */
export type Need = readonly number[];

// No stream speaks, and a call waits. Or none does, so the client lets those go first.
export const forCall: Need = [0, 0, 0, 0, 10, 40, 170];
export const toListen: Need = [60, 0, 0, 0, 40, 170, 700];
export const forTime: Need = [5000];
// No stream reaches any shard, or none reaches some shard. That shard may be down, and then no attempt helps.
// But it may come back at any moment, and soon drops a waiter that it does not hear.
export const whileCutOff: Need = [0, 0, 0, 1000, 2000, 4000];
export const forShard: Need = [0, 3000, 6000, 12_000, 24_000];
export const forWaiter: Need = [0, 1500];
// Behind a balancer, each attempt may come to any door. If one in four will do, thirty leave out one client in 5,000.
export const forShardBlindly: Need = [0, 0, 0, ...Array<number>(27).fill(100), ...forShard.slice(1)];
// Fewer if its door is cut off, since all may be, as after a blackout. If one in three will do, these leave out one in 3,000.
export const whileCutOffBlindly: Need = [0, 0, 0, ...Array<number>(16).fill(150), ...whileCutOff.slice(3)];
// A loss may have hit a third of all terminals together, so only the first standby is opened at once.
export const forFirstStandby: Need = [0];
export const forStandby: Need = [10_000];
export const whileDrained: Need = [10_000];
// Faults drive clients from whole sites, and after a blackout they pile up at the doors that open first. So each returns, once the rush is over.
export const toGoHome: Need = [90_000];
// A door has given the client another home. Doors send only so many at a time.
export const whenSent: Need = [0];

/** A call pauses so long once every server has been tried. Otherwise all clients would come back from an outage in the same half second. */
export const allDownPause = 500;
/** The pauses for a shard begin once each server that was named for it has had a try. Until then they are so long. */
export const untriedPause = 500;

export const isForReach = (need?: Need) => need === forShard || need === forShardBlindly || need === forWaiter;
export const isForHome = (need?: Need) => need === toGoHome || need === whenSent;
export const isForStandby = (need: Need) => need === forFirstStandby || need === forStandby;
/** Leaves out the needs that come from what a server has said. */
export const isForSilence = (need?: Need) => need === forCall || need === toListen;
