// Asks for a view of the cluster each second, and draws it.

import {drawChart, span} from './chart.js';
import {showFound} from './found.js';
import {amount, awaited, count, duration, html, link, meter, paymentLink, pill, resource, soft, table, terminal} from './parts.js';
import {metric, replicasOf, sample, sum} from './rates.js';

const $ = id => document.getElementById(id);
const show = (id, ...children) => $(id).replaceChildren(...children.flat());

let view, samples = [];
let pressed = false; // a redraw between press and release would swallow the click

async function api(path, method = 'GET') {
  const response = await fetch(`api/${path}`, {method, headers: {Authorization: `Bearer ${location.hash.slice(1)}`}});
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

// shardsOf groups the replicas. Servers that hold none come after, under 'none', and those that have never answered last, under null.
function shardsOf(servers) {
  const order = id => id === null ? 2 ** 17 : id === 'none' ? 2 ** 16 : id;
  return [...Map.groupBy(replicasOf(servers), server => server.shard)].map(([id, replicas]) => ({
    id, replicas,
    leader: replicas.filter(s => s.state?.role === 'leader').sort((a, b) => b.state.term - a.state.term)[0],
  })).sort((a, b) => order(a.id) - order(b.id));
}

function setHealth(tone, text) {
  $('health').className = `pill ${tone}`;
  $('health').textContent = text;
}

// shardsWithout returns the shards that have none of these leaders. One none of whose servers has ever answered is known only by the count that the others give.
function shardsWithout(leaders) {
  const count = Math.max(0, ...view.servers.map(s => s.state?.shards ?? 0));
  return [...Array(count).keys()].filter(id => !leaders.some(leader => leader.shard === id));
}

// unheard says whose part of a list is missing, or is false if the list is whole.
const unheard = (kind, ids) => !view.servers.some(s => s.state) ? 'Not known: no server answers.' :
  ids.length > 0 && `Not known for ${kind} ${ids.join(', ')}, which did not answer.`;

// showList takes a list for empty only if none of it is missing.
const showList = (id, missing, headings, rows, ifEmpty) =>
  show(id, table(headings, rows, missing || ifEmpty), missing && rows.length ? html('p', {class: 'empty'}, missing) : []);

function drawHealth(shards, leaders) {
  const known = shards.filter(shard => Number.isInteger(shard.id)), up = view.servers.filter(s => s.state).length;
  const leaderless = shardsWithout(leaders);
  const short = known.filter(shard => shard.leader?.state.shortage);
  const servers = `${up} of ${view.servers.length} servers up`;
  if (!up) setHealth('bad', `No server answers: ${view.servers[0].down}`);
  else if (leaderless.length) setHealth('bad', `No leader on shard ${leaderless.join(', ')} · ${servers}`);
  else setHealth(up < view.servers.length || short.length ? 'warn' : 'good', `${known.length} of ${known.length} shards serving · ${servers}`);

  const problems = view.servers.flatMap(s => s.state?.health_problems.map(text => html('li', {}, `Server ${s.id}: ${text}`)) ?? []);
  const several = replicasOf(view.servers.filter(s => s.state?.replicas.length > 1));
  problems.push(...several.flatMap(r => r.state.health_problems.map(text => html('li', {}, `Server ${r.id}, shard ${r.shard}: ${text}`))));
  for (const [advice, alike] of Map.groupBy(short, shard => shard.leader.state.shortage)) {
    problems.push(html('li', {}, `Shard ${alike.map(shard => shard.id).join(', ')}: short, ${advice}`));
  }
  problems.push(...keyNotes().map(text => html('li', {}, text)));
  $('problems').hidden = !problems.length;
  show('problems', problems);
}

// keyNotes say what is left of a rotation or a revocation, and who has been refused for their credentials.
function keyNotes() {
  const up = view.servers.filter(s => s.state), ids = test => up.filter(s => test(s.state.keys)).map(s => s.id).join(', ');
  const version = Math.max(...up.map(s => s.state.keys.trust_version)), newest = Math.max(...up.flatMap(s => s.state.keys.trusted));
  const stale = ids(keys => keys.trust_version < version), old = ids(keys => keys.issuer < newest);
  const failures = sum(up, s => sum(Object.keys(s.state.metrics).filter(name => name.startsWith('authentication_failures_total')), name => metric(s, name)));
  return [
    stale && `Server ${stale} lacks version ${version} of ca.pem: copy it there.`,
    ids(keys => keys.trusted.length > 1) && `The authority is being rotated to number ${newest}. Terminals behind: ${count(sum(up, s => s.state.keys.behind_count))}. Servers behind: ${old || 'none'}.`,
    failures && `Failed authentications since the servers started: ${count(failures)}. Their logs say whose.`,
  ].filter(Boolean);
}

function drawFigures(leaders, last) {
  const total = (servers, name) => count(sum(servers, s => metric(s, name)));
  const ofShards = name => shardsWithout(leaders).length || !leaders.length ? '–' : total(leaders, name);
  show('figures', [
    ['Committed', last ? count(last.committed) : '–', 'a second'],
    ['Median wait', duration(last?.p50 ?? NaN), `p99 ${duration(last?.p99 ?? NaN)}`],
    ['Open payments', ofShards('open_payments')],
    ['Leases', ofShards('leases'), `${ofShards('waiters')} waiting`],
    ['Terminals connected', total(view.servers, 'sessions')],
    ['Accounts', ofShards('accounts')],
  ].map(([name, value, note]) => html('div', {}, html('dt', {}, name), html('dd', {}, value, html('small', {}, note ?? '')))));
}

function replicaRow(server, leader) {
  const role = !server.state ? 'down' : metric(server, 'draining') ? 'draining' : server.state.role;
  const tone = {leader: 'good', follower: '', door: '', witness: '', spare: '', down: 'bad', stopped: 'bad'}[role] ?? 'warn';
  const lag = server.state && leader && server !== leader && Math.max(leader.state.applied_index - server.state.applied_index, 0);
  const cells = [
    html('span', {title: server.down ?? server.address}, `Server ${server.id}`),
    html('span', {class: `role ${tone}`}, role),
    soft(server === leader ? `term ${server.state.term}` : Number.isInteger(lag) ? `lag ${count(lag)}` : ''),
  ];
  if (view.demo) {
    const [act, label, danger] = server.state ? ['kill', 'Kill', 'bad'] : ['restart', 'Start', 'good'];
    cells.push(html('button', {class: danger, 'data-act': `${act}/${server.id}`, 'aria-label': `${label} server ${server.id}`}, label));
  }
  return cells;
}

function drawShards(shards, last) {
  show('shards', shards.map(({id, replicas, leader}) => html('section', {class: leader || id === 'none' ? '' : 'bad'},
    html('h2', {}, id === null ? 'Not heard from' : id === 'none' ? 'Without replicas' : `Shard ${id}`,
      html('small', {}, leader ? `${count(last?.committedOn(id) ?? 0)} a second · ${count(metric(leader, 'open_payments'))} open` : id === 'none' ? '' : 'no leader')),
    table(null, replicas.map(server => replicaRow(server, leader))))));
}

function moves(terms) {
  const {currency} = terms.legs[0];
  const credits = terms.legs.filter(leg => leg.currency === currency && leg.amount > 0);
  return [`${amount(credits.reduce((total, leg) => total + BigInt(leg.amount), 0n), currency)} `, soft(`${terms.legs.length} legs`)];
}

function drawSurveys(leaders) {
  const all = (list, order, most) => leaders.flatMap(s => s.survey?.[list] ?? []).sort(order).slice(0, most);
  const since = us => view.at_ms - us / 1000;
  const missing = unheard('shard', shardsWithout(leaders.filter(s => s.survey)));

  showList('open', missing, ['Payment', 'Moves', 'Age', 'Waits for'],
    all('open_payments', (a, b) => a.detail.proposed_at_us - b.detail.proposed_at_us, 10).map(({id, detail}) => {
      const age = since(detail.proposed_at_us), part = age / (age - since(detail.deadline_us));
      return [paymentLink(id), moves(detail.terms), [meter(part > 0.75 ? 'bad' : 'warn', part), duration(age)], awaited(detail)];
    }), 'No payment is open.');

  const few = (terminals, total, most) => [terminals.slice(0, most).map(terminal).join(', '), total > most && soft(` and ${count(total - most)} more`)];
  const maxHold = ms => !ms ? soft('default') : ms === 2 ** 32 - 1 ? 'none' : duration(ms);
  showList('locks', missing, ['Resource', 'Held by', 'Queue', 'Waiting', 'Max hold'],
    all('contended', (a, b) => b.waiter_count - a.waiter_count, 4).map(lock => [
      lock.resource.name ? html('span', {class: 'name'}, resource(lock.resource)) : link(lock.resource.account, resource(lock.resource)),
      few(lock.holders.map(lease => lease.holder), lock.holder_count, 1), few(lock.waiters, lock.waiter_count, 3), count(lock.waiter_count), maxHold(lock.max_hold_ms),
    ]), 'Nobody is waiting for a lock.');

  showList('evidence', missing, ['Terminal', 'Voted both ways', 'Changed terms', 'Last payment', 'When'],
    byTerminal(all('evidence', (a, b) => b.last_at_us - a.last_at_us)).slice(0, 4).map(e => [
      pill('bad', terminal(e.terminal)), count(e.double_votes), count(e.double_terms), paymentLink(e.last_payment),
      soft(`${duration(since(e.last_at_us))} ago`),
    ]), 'No terminal has been caught.');
}

// byTerminal adds up what each shard holds against a terminal.
function byTerminal(evidence) {
  return [...Map.groupBy(evidence, e => terminal(e.terminal)).values()].map(all => ({
    ...all[0], double_votes: sum(all, e => Number(e.double_votes)), double_terms: sum(all, e => Number(e.double_terms)),
  }));
}

const measures = ['work', 'refused', 'kept_bytes', 'invitations'];

// drawCosts adds up every server's list, and orders it as `tollgate top` does.
function drawCosts(list, heading, name) {
  const parts = view.servers.flatMap(s => s.costs?.[list] ?? []);
  const costs = [...Map.groupBy(parts, name)].map(([who, all]) => ({who, ...Object.fromEntries(measures.map(m => [m, sum(all, c => c[m])]))}));
  const weight = c => c.work + c.refused + c.kept_bytes / 64 + c.invitations;
  showList(list, unheard('server', view.servers.filter(s => !s.costs).map(s => s.id)), [heading, 'Work', 'Refused', 'Bytes kept for nothing', 'Invitations'],
    costs.sort((a, b) => weight(b) - weight(a)).slice(0, 6).map(c => [c.who, ...measures.map(m => count(Math.ceil(c[m])))]),
    'Nobody has called lately.');
}

// drawSlowest shows voters' time apart, since it is no part of the wait.
function drawSlowest() {
  const all = view.servers.flatMap(s => s.state?.slow_payments.map(p => ({...p, server: s.id})) ?? []);
  showList('slow', unheard('server', view.servers.filter(s => !s.state).map(s => s.id)), ['Payment', 'Wait', 'Longest stages', 'Seen by', 'Waited for', 'Voters took'],
    all.sort((a, b) => b.wait_us - a.wait_us).slice(0, 6).map(p => {
      const {voters, ...stages} = p.stages_us;
      const longest = Object.entries(stages).sort(([, a], [, b]) => b - a).filter(([, us]) => 10 * us >= p.wait_us);
      return [paymentLink(p.id), duration(p.wait_us / 1000), longest.map(([name, us]) => `${name} ${duration(us / 1000)}`).join(', '),
        `server ${p.server}`, p.awaited_shards.map(s => pill('info', `shard ${s}`)),
        p.last_voter ? [duration((voters ?? 0) / 1000), soft(` until ${terminal(p.last_voter)}`)] : ''];
    }), 'No payment has ended lately.');
}

function draw() {
  const shards = shardsOf(view.servers), leaders = shards.map(shard => shard.leader).filter(Boolean), last = samples.at(-1);
  drawHealth(shards, leaders);
  drawFigures(leaders, last);
  drawChart($('rate'), samples, {committed: 'good', aborted: 'warn', shed: 'bad'}, count);
  drawChart($('wait'), samples, {p99: 'info', p50: 'good'}, duration);
  drawShards(shards, last);
  drawSurveys(leaders);
  drawSlowest();
  drawCosts('members', 'Member', c => `${c.member}`);
  drawCosts('terminals', 'Terminal', c => `${c.member}.${c.terminal}`);
  Object.assign($('lie'), {hidden: !view.demo, className: view.lying ? 'warn' : '', textContent: view.lying ? 'Stop the lying' : 'Make terminals lie'});
  $('lie').dataset.act = `lie/${!view.lying}`;
}

// keepFocus gives the keyboard back to the button that a redraw has replaced.
function keepFocus(redraw) {
  const {act, find} = document.activeElement.dataset;
  redraw();
  if ((act || find) && document.activeElement === document.body) {
    document.querySelector(act ? `[data-act="${act}"]` : `[data-find="${find}"]`)?.focus({preventScroll: true});
  }
}

async function refresh() {
  try {
    const next = await api('view');
    if (view && next.at_ms > view.at_ms) samples = [...samples, sample(view, next)].filter(s => next.at_ms - s.at <= span);
    view = next;
    if (!pressed) keepFocus(draw);
    document.querySelector('main').className = '';
  } catch (error) {
    setHealth('bad', `Not up to date: ${error.message}`);
    document.querySelector('main').className = 'stale';
  }
  setTimeout(refresh, 1000);
}

function openDialog(children) {
  $('found').lastElementChild.replaceChildren(...children);
  if (!$('found').open) $('found').showModal();
}

const complain = error => openDialog([html('p', {role: 'alert'}, error.message)]);
const find = query => api(`find?q=${encodeURIComponent(query)}`).then(showFound).then(openDialog, complain);

$('find').addEventListener('submit', event => {
  event.preventDefault();
  find(event.target.q.value);
});
addEventListener('click', ({target}) => {
  if (target.dataset.find) find(target.dataset.find);
  if (target.dataset.act) api(target.dataset.act, 'POST').catch(complain);
});
addEventListener('pointerdown', event => pressed = event.button === 0);
for (const end of ['pointerup', 'pointercancel']) addEventListener(end, () => pressed = false);
refresh();
