import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createSecureContext } from "node:tls";

/** The cluster's authorities, and the caller's certificate and key, in PEM. */
export interface Credentials {
  ca: Buffer;
  cert: Buffer;
  key: Buffer;
  /**
   * Returns new credentials if there are any, and the same object until they change again. A client asks
   * every two seconds and before it connects. It moves to a connection that uses them, and no call fails for that.
   */
  renewed?: () => Credentials | undefined;
}

/** Reads a folder made by `tollgate enrol`. A client takes up its files whenever they are replaced. */
export function loadCredentials(folder: string): Credentials {
  const first = readFolder(folder);
  let newest = first;
  const renewed = () => {
    try {
      const found = readFolder(folder);
      if (!found.ca.equals(newest.ca) || !found.cert.equals(newest.cert) || !found.key.equals(newest.key)) {
        createSecureContext(found); // throws unless the key is the certificate's
        if (found.ca.includes("-----END CERTIFICATE-----")) newest = found;
      }
    } catch {
      // A copy has replaced only some of the files so far, so the last good ones stay.
    }
    return newest === first ? undefined : newest;
  };
  return { ...first, renewed };
}

function readFolder(folder: string): Credentials {
  const read = (name: string) => readFileSync(join(folder, `${name}.pem`));
  return { ca: read("ca"), cert: read("cert"), key: read("key") };
}

/** Returns the URI among a server's names that the authorities' file lists as revoked, if there is one. */
export function revokedAmong(names: string, { ca }: Credentials): string | undefined {
  const lines = String(ca).split("\n").map((line) => line.trim());
  const uris = names.split(", ").flatMap((name) => (name.startsWith("URI:") ? [name.slice("URI:".length)] : []));
  return uris.find((uri) => lines.includes(`# revoked server: ${uri}`));
}

/** Counts the revoked servers and the retired authorities in the authorities' file. */
export function withdrawalsIn({ ca }: Credentials): number {
  return String(ca).match(/# (revoked server|retired authority): /g)?.length ?? 0;
}
