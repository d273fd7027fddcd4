/** All that similar values have in common: their names, and the lengths of their arrays. */
type Layout =
  | { kind: "primitive" }
  | { kind: "bytes"; length: number }
  | { kind: "array"; items: Layout[] }
  | { kind: "object"; keys: string[]; items: Layout[] };

/** These bound the work for a value that is odd, or contains itself. */
const [mostLayouts, mostParts, longestBytes] = [16, 1000, 64];

/**
 * Copies many similar values of plain data into flat arrays. That allocates
 * nothing for each, and so is several times as quick as making objects.
 */
export class Tape {
  readonly #layouts: Layout[] = [];
  // For each value, this has its layout and where its bytes begin, and then its primitives in order.
  readonly #values: unknown[];
  #bytes: Uint8Array;
  #valuesEnd = 0;
  #bytesEnd = 0;

  /** Makes room for so many small values. It grows if it must. */
  constructor(count: number) {
    this.#values = new Array(count * 16);
    this.#bytes = new Uint8Array(count * 16);
  }

  /** Returns where to read a value, or undefined if it is no plain data or is unlike too many others. */
  write(value: unknown): number | undefined {
    const start = this.#valuesEnd;
    for (const layout of this.#layouts) {
      if (this.#writeAs(layout, value)) return start;
    }
    const layout = this.#layouts.length < mostLayouts && layoutOf(value, { parts: mostParts });
    if (!layout) return undefined;
    this.#layouts.push(layout);
    return this.#writeAs(layout, value) ? start : undefined;
  }

  read(start: number): unknown {
    let nextValue = start + 2;
    let nextByte = this.#values[start + 1] as number;
    const build = (layout: Layout): unknown => {
      switch (layout.kind) {
        case "primitive":
          return this.#values[nextValue++];
        case "bytes":
          nextByte += layout.length;
          return this.#bytes.subarray(nextByte - layout.length, nextByte);
        case "array":
          return layout.items.map(build);
        case "object": {
          const fields: Record<string, unknown> = {};
          for (let i = 0; i < layout.keys.length; i++) fields[layout.keys[i]] = build(layout.items[i]);
          return fields;
        }
      }
    };
    return build(this.#values[start] as Layout);
  }

  #writeAs(layout: Layout, value: unknown): boolean {
    const [valuesEnd, bytesEnd] = [this.#valuesEnd, this.#bytesEnd];
    this.#values[this.#valuesEnd++] = layout;
    this.#values[this.#valuesEnd++] = bytesEnd;
    if (this.#put(layout, value)) return true;
    this.#valuesEnd = valuesEnd;
    this.#bytesEnd = bytesEnd;
    return false;
  }

  /** Says whether the value has the layout. */
  #put(layout: Layout, value: any): boolean {
    if (layout.kind === "primitive") {
      this.#values[this.#valuesEnd++] = value;
      return isPrimitive(value);
    }
    if (layout.kind === "object") return isPlain(value) && this.#putFields(layout.keys, layout.items, value);
    if (layout.kind === "array") return Array.isArray(value) && this.#putItems(layout.items, value);
    if (!(value instanceof Uint8Array) || value.length !== layout.length) return false;
    this.#putBytes(value);
    return true;
  }

  #putFields(keys: string[], items: Layout[], value: Record<string, unknown>): boolean {
    let count = 0;
    for (const key in value) {
      if (key !== keys[count] || !this.#put(items[count], value[key])) return false;
      count++;
    }
    return count === keys.length;
  }

  #putItems(items: Layout[], value: unknown[]): boolean {
    if (value.length !== items.length) return false;
    for (let i = 0; i < items.length; i++) {
      if (!this.#put(items[i], value[i])) return false;
    }
    return true;
  }

  #putBytes(value: Uint8Array): void {
    const end = this.#bytesEnd + value.length;
    if (end > this.#bytes.length) {
      const larger = new Uint8Array(2 * end);
      larger.set(this.#bytes);
      this.#bytes = larger;
    }
    this.#bytes.set(value, this.#bytesEnd);
    this.#bytesEnd = end;
  }
}

function isPrimitive(value: unknown): boolean {
  return typeof value === "object" ? value === null : typeof value !== "function";
}

function isPlain(value: any): boolean {
  return typeof value === "object" && value !== null && Object.getPrototypeOf(value) === Object.prototype;
}

function layoutOf(value: any, left: { parts: number }): Layout | undefined {
  left.parts--;
  if (left.parts < 0) return undefined;
  if (isPrimitive(value)) return { kind: "primitive" };
  if (value instanceof Uint8Array) return value.length <= longestBytes ? { kind: "bytes", length: value.length } : undefined;
  if (!Array.isArray(value) && !isPlain(value)) return undefined;
  if (Object.hasOwn(value, "__proto__")) return undefined; // read would set the prototype, and so hide a name that must be refused
  const items: Layout[] = [];
  for (const item of Array.isArray(value) ? value : Object.values(value)) {
    const layout = layoutOf(item, left);
    if (!layout) return undefined;
    items.push(layout);
  }
  return Array.isArray(value) ? { kind: "array", items } : { kind: "object", keys: Object.keys(value), items };
}
