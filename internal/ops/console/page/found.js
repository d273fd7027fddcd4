// What a look-up shows.

import {amount, awaited, clock, html, link, paymentId, paymentLink, pill, quoted, resource, table, terminal, words} from './parts.js';

const facts = pairs => html('dl', {}, pairs.filter(([, value]) => value && value.length !== 0)
  .flatMap(([name, value]) => [html('dt', {}, name), html('dd', {}, value)]));

export const showFound = found => found.payment ? payment(found.payment) : found.confinement ? confinement(found)
  : found.settlement ? settlement(found.settlement) : account(found);

function payment(p) {
  const {detail} = p, {terms} = detail, state = words(p.state);
  const time = us => Number(us) > 0 && clock(us);
  const about = p.culprit ? `, terminal ${terminal(p.culprit)}` : Number(p.culprit_account) ? `, account ${p.culprit_account}` : '';
  return [
    html('h3', {}, 'Payment ', pill({pending: 'warn', authorised: 'warn', committed: 'good', aborted: 'bad'}[state], state)),
    facts([
      ['Id', paymentId(p.id)],
      ['Proposer', terms?.proposer && terminal(terms.proposer)],
      ['Reason', state === 'aborted' && words(p.reason) + about],
      ['Waits for', state === 'pending' ? awaited(detail) : state === 'authorised' && `member ${p.id.proposer.member} to capture or void it`],
      ['Captured', Number(p.captured) > 0 && amount(p.captured, terms.legs[0].currency)],
      ['Reference', terms?.reference && quoted(terms.reference)],
      ['Refunds', terms?.refunds && paymentLink(terms.refunds)],
      ['Draws on', terms?.draws_on && paymentLink(terms.draws_on)],
      ['Memo', terms?.memo && quoted(terms.memo)],
      ['Further voters', terms?.voters.map(terminal).join(', ')],
      ['Fences', terms?.fences.map(f => html('div', {}, quoted(resource(f.resource)), ` with token ${f.token}`))],
      ['Drawn under other ids', Number(detail.drawn) > 0 && amount(detail.drawn, terms.legs[0].currency)],
      ['Proposed', time(detail.proposed_at_us)],
      ['Deadline', time(detail.deadline_us)],
      ['Decided', time(detail.decided_at_us)],
      ['Applied everywhere', time(detail.settled_at_us)],
    ]),
    table(['Account', 'Signer', 'Amount'],
      (terms?.legs ?? []).map(leg => [link(leg.account), leg.signer ? terminal(leg.signer) : '', amount(leg.amount, leg.currency)]),
      'It was cancelled before it was proposed.'),
  ];
}

function settlement(s) {
  return [
    html('h3', {}, `Period ${s.period} `, s.restored ? pill('warn', 'restored from a backup') : ''),
    facts([
      ['Closed', clock(s.closed_at_us)],
      ['Before it', s.period > 1 && link(`period ${s.period - 1}`)],
      ['After it', s.period < s.last_settled && link(`period ${s.period + 1}`)],
      ['Not shown', s.next_member > 0 && `members from ${s.next_member} on: see tollgate settlement show`],
    ]),
    table(['Member', 'Net position'], s.positions.map(p => [`${p.member}`, amount(p.net, p.currency)]), 'Every position is zero.'),
  ];
}

function confinement({confinement: c, member}) {
  const r = c.restrictions;
  const confined = r.suspended || r.receive_only || r.accounts.length > 0 || Number(r.limit) > 0;
  return [
    html('h3', {}, `Terminal ${terminal(c.terminal)} `, confined ? pill('warn', r.suspended ? 'suspended' : 'confined') : pill('good', 'not confined')),
    facts([
      ['Member', c.terminal.member + suspension(member)],
      ['Debits', r.receive_only && 'none: it may only receive'],
      ['Only accounts', r.accounts.map(id => html('div', {}, link(id)))],
      ['Limit for each payment', Number(r.limit) > 0 && amount(r.limit, r.currency)],
      ['Daily limit on each account', Number(r.daily_limit) > 0 && amount(r.daily_limit, r.currency)],
      ['Warning', c.partial && 'the last change did not reach every shard'],
      ['Shards that did not answer', c.silent_shards.join(', ')],
    ]),
  ];
}

const suspension = member => member.restrictions.suspended ? ', suspended' : '';

function account({account: a, statement, member}) {
  const money = digits => amount(digits, a.currency);
  return [
    html('h3', {}, `Account ${a.id} `, a.frozen ? pill('bad', 'frozen') : '', a.closing ? pill('warn', a.closed ? 'closed' : 'closing') : '',
      a.guarded ? pill('warn', 'guarded') : '', a.screened ? pill('warn', 'screened') : ''),
    facts([
      ['Owner', `member ${a.owner}${suspension(member)}`],
      ['Delegates', a.delegates.join(', ')],
      ['Balance', money(a.balance)],
      ['Held', money(a.held)],
      ['Available', money(a.available)],
      ['Incoming', money(a.incoming)],
      ['Floor', money(a.floor)],
      ['Daily limit', Number(a.daily_limit) > 0 && money(a.daily_limit)],
      ["Operators' daily limit", Number(a.operator_daily_limit) > 0 && money(a.operator_daily_limit)],
      ['Spent today', Number(a.spent_today) > 0 && money(a.spent_today)],
    ]),
    table(['Posted', 'Payment', 'Reference', 'Amount', 'Balance'],
      statement.postings.map(p => [clock(p.posted_at_us), p.payment ? paymentLink(p.payment) : 'opening balance',
        p.reference ? quoted(p.reference) : '', money(p.amount), money(p.balance)]),
      'No postings yet.'),
  ];
}
