import { TollgateError } from "./errors.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";

/**
 * Changes a setting that every shard keeps. Once it may have had effect, it never writes over a later change. But two callers
 * that read the same version can each win on some shards, so after its first such conflict it starts again, unless the setting
 * has moved beyond that tie. It also starts again if some shard missed the read, and so may have taken the change for a retry.
 */
export async function replaceEverywhere<T extends { version: number | bigint }>(read: () => Promise<T>, change: (present: T) => Promise<T>, fromAll = (_: T) => true): Promise<T> {
  let made = 0n; // by the last attempt that may have had effect
  for (;;) {
    const hadEffect = made > 0n;
    let making: bigint | undefined;
    try {
      const present = await read();
      if (hadEffect && present.version > made) {
        throw new TollgateError(Code.VERSION_CONFLICT, true, "a later change has replaced this one: read the setting, and make the change again only if it is still wanted");
      }
      making = BigInt(present.version) + 1n;
      const changed = await change(present);
      if (fromAll(present)) return changed;
      made = making;
    } catch (error) {
      if (!(error instanceof TollgateError)) throw error;
      if (making !== undefined && error.unknown) made = making;
      if (hadEffect || error.code !== Code.VERSION_CONFLICT) throw error.withFate(made > 0n);
    }
  }
}
