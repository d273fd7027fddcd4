import { readFileSync } from "node:fs";
import { join } from "node:path";

/** The cluster's authority, and the caller's certificate and key, in PEM. */
export interface Credentials {
  ca: Buffer;
  cert: Buffer;
  key: Buffer;
}

/** Reads a folder made by `tollgate enrol`. */
export function loadCredentials(folder: string): Credentials {
  const read = (name: string) => readFileSync(join(folder, `${name}.pem`));
  return { ca: read("ca"), cert: read("cert"), key: read("key") };
}
