import { isUint8Array } from "node:util/types";
import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";

type Fields = Record<string, unknown>;

/**
 * Throws if protobuf would quietly send something else than a value says. It takes what is no array
 * for an empty list, so `fences: lease.fence` would pay with no fence, and it takes "" for 0 and "false" for true.
 * It ignores a name that it does not know, so `fence: lease.fence` would pay with none too.
 */
export function checkShape(schema: DescMessage, init: unknown): void {
  if (Object.prototype.toString.call(init) !== "[object Object]") throw new TypeError(`a ${schema.name} must be a plain object`);
  const stray = strayName(init as Fields, ["$typeName", "$unknown", ...schema.members.map((member) => member.localName)]);
  if (stray !== undefined) throw new TypeError(`a ${schema.name} has no ${stray}`);
  for (const field of schema.fields) {
    const value = valueOf(field, init as Fields);
    // Left out, an amount takes a whole hold or lifts a limit, and such a time pays outright or pays an order again.
    if (value === null && (isAmount(field) || field.name.endsWith("_within_ms"))) throw new TypeError(`${field.localName} is null: give a value, or leave it out`);
    if (value === undefined || value === null) continue;
    if (field.fieldKind !== "list") checkItem(field, value);
    else if (Array.isArray(value)) value.forEach((item) => checkItem(field, item));
    else throw new TypeError(`${field.localName} must be an array`);
  }
}

/** Returns a name that has a value, and is none of those that are known. */
export function strayName(init: object, known: string[]): string | undefined {
  return Object.entries(init).find(([name, value]) => value !== undefined && !known.includes(name))?.[0];
}

function valueOf(field: DescField, init: Fields): unknown {
  if (!field.oneof) return init[field.localName];
  const chosen = init[field.oneof.localName] as Fields | undefined;
  return chosen?.case === field.localName ? chosen.value : undefined;
}

function checkItem(field: DescField, item: unknown): void {
  if (field.message) return checkShape(field.message, item);
  if (!fits(field.scalar, item)) throw new TypeError(`${field.localName} has the wrong type`);
  if (typeof item !== "number") return;
  if (Math.abs(item) > Number.MAX_SAFE_INTEGER) throw new TypeError(`${field.localName} is too large for a number, and may have been rounded: give a bigint`);
  if (item !== 0 && isAmount(field)) {
    throw new TypeError(`${field.localName} is the number ${item}, which may count euros or cents: give a bigint of the smallest unit, such as 2500n for 25.00 EUR`);
  }
}

/** The API's signed 64-bit fields are amounts, apart from its times. */
function isAmount({ scalar, name }: DescField): boolean {
  return (scalar === ScalarType.INT64 || scalar === ScalarType.SINT64) && !name.endsWith("_us");
}

function fits(type: ScalarType | undefined, item: unknown): boolean {
  switch (type) {
    case ScalarType.BYTES:
      return isUint8Array(item);
    case ScalarType.BOOL:
      return typeof item === "boolean";
    case ScalarType.STRING:
      return typeof item === "string" || Number.isSafeInteger(item) || typeof item === "bigint";
    default:
      return typeof item === "string" ? item.trim() !== "" : typeof item === "number" || typeof item === "bigint";
  }
}

/** Copies all that protobuf would read of a value, getters and inherited fields too. What has the wrong shape stays, for checkShape to refuse. */
export function copyAs<T>(schema: DescMessage | undefined, value: T): T {
  if (typeof value !== "object") return value;
  if (Array.isArray(value)) return value.map((item) => copyAs(schema, item)) as T;
  if (isUint8Array(value)) return new Uint8Array(value) as T;
  if (!schema || Object.prototype.toString.call(value) !== "[object Object]") return value;
  const copy = { ...value } as Fields;
  for (const { localName, message } of schema.fields) {
    const field = (value as Fields)[localName];
    if (field !== undefined) copy[localName] = copyAs(message, field);
  }
  return copy as T;
}
