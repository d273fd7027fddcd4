import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

// A look-up may take this long before its name's last answer is used in its place.
// An answer that is out of date does no harm, since TLS checks who is at the other end.
const promptLookUpMs = 200;

// These have only the hosts that this process has dialled, which are those of a cluster's servers.
const lastAnswers = new Map<string, LookupAddress[]>();
const underWay = new Map<string, Promise<LookupAddress[]>>();

/**
 * A look-up outlasts the attempt that began it, and a later attempt gets its answer. So a client whose attempts
 * are each shorter than a look-up still connects. While DNS is slow or fails, a host keeps its last answer.
 */
function addressesOf(host: string): Promise<LookupAddress[]> {
  if (underWay.has(host)) return underWay.get(host)!;
  const earlier = lastAnswers.get(host);
  const asked = dns.promises
    .lookup(host, { all: true })
    .then((addresses) => {
      lastAnswers.set(host, addresses);
      return addresses;
    })
    .finally(() => underWay.delete(host));
  const answer = earlier ? Promise.race([asked.catch(() => earlier), sleep(promptLookUpMs, earlier)]) : asked;
  underWay.set(host, answer);
  return answer;
}

/** Looks a host up for a socket. */
export const lookup: LookupFunction = (host, { all }, done) => {
  addressesOf(host).then(
    (found) => (all ? done(null, found) : done(null, found[0].address, found[0].family)),
    (error) => done(error, []),
  );
};
