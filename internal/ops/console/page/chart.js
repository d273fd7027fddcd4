import {svg} from './parts.js';

export const span = 60_000; // ms of history

// roundUp returns a top for an axis whose half is a round number too.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find(step => step * power >= value);
}

// drawChart plots samples over time. series maps a sample's field to its tone; the first is shaded.
export function drawChart(box, samples, series, label) {
  const width = box.clientWidth, height = box.clientHeight, left = 48, top = 8, bottom = height - 20;
  const now = samples.at(-1)?.at ?? 0;
  const most = roundUp(Math.max(2, ...samples.flatMap(s => Object.keys(series).map(field => s[field] || 0))));
  const x = at => width - (now - at) / span * (width - left);
  const y = value => bottom - value / most * (bottom - top);

  const axes = [0, most / 2, most].flatMap(value => [
    svg('line', {x1: left, x2: width, y1: y(value), y2: y(value)}),
    svg('text', {x: left - 8, y: y(value) + 4, 'text-anchor': 'end'}, value ? label(value) : '0'),
  ]);
  axes.push(
    svg('text', {x: left, y: height - 3}, 'a minute ago'),
    svg('text', {x: width, y: height - 3, 'text-anchor': 'end'}, 'now'));

  const lines = Object.entries(series).map(([field, tone], i) => {
    const points = samples.filter(s => !Number.isNaN(s[field])).map(s => [x(s.at), y(s[field])]);
    if (!points.length) return null;
    const shade = [[points[0][0], bottom], ...points, [points.at(-1)[0], bottom]];
    return svg('g', {class: tone}, i === 0 && svg('polygon', {points: shade.join(' ')}), svg('polyline', {points: points.join(' ')}));
  });
  box.replaceChildren(svg('svg', {width, height, 'aria-hidden': true}, axes, lines.reverse()));
}
