// Elements and words. Terminals choose memos and names, so text never becomes HTML,
// and characters that hide or reorder it are shown by number.

const printable = text => text.replace(/(?! )[\p{C}\p{Z}]/gu, c => `\\u{${c.codePointAt(0).toString(16)}}`);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  const present = children.flat().filter(child => child !== null && child !== false);
  node.append(...present.map(child => typeof child === 'string' ? printable(child) : child));
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const pill = (tone, text) => html('span', {class: `pill ${tone}`}, text);
export const soft = text => html('span', {class: 'soft'}, text);
// quoted marks where a terminal's text ends, and keeps right-to-left letters and stacked accents inside.
export const quoted = text => html('bdi', {class: 'quoted'}, JSON.stringify(text));
export const link = (query, text = query) => html('button', {class: 'link', 'data-find': query}, text);

export function table(headings, rows, ifEmpty) {
  if (!rows.length) return html('p', {class: 'empty'}, ifEmpty);
  const row = (tag, cells) => html('tr', {}, cells.map(cell => html(tag, {}, cell)));
  return html('table', {}, headings && row('th', headings), rows.map(cells => row('td', cells)));
}

export function meter(tone, part) {
  const node = html('span', {class: `meter ${tone}`});
  node.style.setProperty('--part', `${100 * Math.min(part, 1)}%`);
  return node;
}

export const count = n => Math.round(n).toLocaleString('en');
export const words = constant => constant.replace(/^[A-Z]+_/, '').replaceAll('_', ' ').toLowerCase();
export const clock = us => new Date(us / 1000).toISOString().replace('T', ' ').replace('Z', ' UTC');
export const terminal = t => `${t.member}.${t.number}`;
export const resource = r => r.name ? `${r.owner}/${r.name}` : `account:${r.account}`;

const decimals = await (await fetch('decimals.json')).json();

// amount writes a number of a currency's smallest unit as the command line does: 8050 is "80.50 EUR".
export function amount(number, currency) {
  const places = decimals[currency];
  if (!places) return `${number} ${currency}`;
  const sign = number < 0 ? '-' : '';
  const digits = `${number}`.slice(sign.length).padStart(places + 1, '0');
  return `${sign}${digits.slice(0, -places)}.${digits.slice(-places)} ${currency}`;
}

export function duration(ms) {
  if (Number.isNaN(ms)) return '–';
  if (ms >= 120_000) return `${count(ms / 60_000)} min`;
  if (ms >= 1000) return `${+(ms / 1000).toFixed(1)} s`;
  return `${+Math.max(ms, 0).toFixed(ms < 10 ? 1 : 0)} ms`;
}

const hex = base64 => [...atob(base64)].map(c => c.charCodeAt(0).toString(16).padStart(2, '0')).join('');
export const paymentId = id => `${terminal(id.proposer)}:${id.anchor}:${id.time}:${hex(id.key)}`;
export const paymentLink = id => link(paymentId(id), `${terminal(id.proposer)}:${id.anchor}:…${hex(id.key).slice(-6)}`);

// awaited names what a payment waits for. A debit is not prepared before its signer votes, so voters come first.
export function awaited(detail) {
  const voters = detail.awaited_voters.map(v => pill('warn', `vote of ${terminal(v)}`));
  return voters.length ? voters : detail.awaited_shards.map(s => pill('info', `shard ${s}`));
}
