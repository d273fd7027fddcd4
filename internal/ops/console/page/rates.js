// Servers report totals. Rates and waits come from the growth between two views.

export const metric = (server, name) => Number(server.state?.metrics[name] ?? 0);
export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

// replicasOf returns an entry for each replica, shaped like a server's. A server that has none, or has never answered, gets one with no shard.
export const replicasOf = servers => servers.flatMap(server => !server.shards?.length ? [{...server, shard: server.shards ? 'none' : null}] :
  server.shards.map((shard, i) => {
    const own = server.state?.replicas[i];
    return {...server, shard, survey: server.surveys[shard], state: own && {...own, metrics: {...server.state.metrics, ...own.metrics}}};
  }));

// sample describes the time between two views. A server counts only if it ran throughout.
export function sample(before, after) {
  const seconds = (after.at_ms - before.at_ms) / 1000;
  const pairs = after.servers.map((server, i) => [before.servers[i], server])
    .filter(([was, is]) => was.state && is.state && metric(is, 'requests_total') >= metric(was, 'requests_total'));
  const growthOf = (read, of = pairs) => sum(of, ([was, is]) => Math.max(read(is) - read(was), 0));
  const growth = (name, of) => growthOf(server => metric(server, name), of);

  const histogram = server => server?.state.histograms.wait_seconds ?? {buckets: [], count: 0};
  const buckets = histogram(pairs[0]?.[1]).buckets.map((bucket, i) => ({
    ms: 1000 * bucket.upper_bound, waits: growthOf(server => Number(histogram(server).buckets[i]?.count ?? 0)),
  }));
  const waits = growthOf(server => Number(histogram(server).count));
  return {
    at: after.at_ms,
    committed: growth('committed_total') / seconds,
    aborted: growth('aborted_total') / seconds,
    shed: (growth('shed_total') + growth('leader_shed_total')) / seconds,
    p50: quantile(buckets, 0.5 * waits),
    p99: quantile(buckets, 0.99 * waits),
    committedOn: shard => growth('committed_total', pairs.map(pair => pair.map(server => replicaOn(server, shard))).filter(pair => pair.every(Boolean))) / seconds,
  };
}

function replicaOn(server, shard) {
  const state = server.state.replicas.find(replica => replica.shard === shard);
  return state && {state};
}

// quantile finds the wait of the given rank in cumulative buckets, as Prometheus does.
function quantile(buckets, rank) {
  if (!rank) return NaN;
  let below = {ms: 0, waits: 0};
  for (const bucket of buckets) {
    if (bucket.waits >= rank) return below.ms + (bucket.ms - below.ms) * (rank - below.waits) / (bucket.waits - below.waits);
    below = bucket;
  }
  return below.ms;
}
