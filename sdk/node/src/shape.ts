import { isDate, isUint8Array } from "node:util/types";
import { TollgateError } from "./errors.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";

/**
 * Takes what a caller gave, and returns a copy that the caller can no longer change. It throws MALFORMED
 * for what it does not understand, since the API takes what is missing, empty or zero for "none" or "no limit".
 */
export type Shape<T = unknown> = (value: unknown, name: string) => T;

export type Fields = Record<string, unknown>;

export function malformed(detail: string): TollgateError {
  return new TollgateError(Code.MALFORMED, false, detail);
}

export function slip(name: string, value: unknown, wanted: string): TollgateError {
  return malformed(`${name} is ${describe(value)}: ${isPromise(value) ? "await it" : `give ${wanted}`}`);
}

function describe(value: unknown): string {
  if (isPromise(value)) return "a promise";
  if (typeof value === "string") return JSON.stringify(value.slice(0, 40));
  if (typeof value === "function") return "a function";
  if (typeof value === "object" && value !== null) return Object.prototype.toString.call(value);
  return `${typeof value === "number" ? "the number " : ""}${String(value)}`;
}

function isPromise(value: unknown): boolean {
  return typeof (value as Fields | null | undefined)?.then === "function";
}

/** Whether an object was written as a literal, in any realm, and not made by a class. */
export function isLiteral(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  return prototype === Object.prototype || prototype === null || Object.getPrototypeOf(prototype) === null;
}

/** Is for what needs no copy. */
export function such<T>(wanted: string, fits: (value: any) => boolean): Shape<T> {
  return (value, name) => {
    if (!fits(value)) throw slip(name, value, wanted);
    return value as T;
  };
}

export const flag = such<boolean>("true or false", (value) => typeof value === "boolean");
export const handler = such<Function>("a function", (value) => typeof value === "function");
export const abortSignal = such<AbortSignal>("an AbortSignal", (value) => typeof value?.aborted === "boolean" && typeof value.addEventListener === "function");

/** A number could count euros or cents. */
export const money = such<bigint>("a bigint of the smallest unit, such as 2500n for 25.00 EUR", (value) => typeof value === "bigint");

export const text: Shape<string> = (value, name) => {
  if (typeof value === "string") return value;
  if (typeof value === "bigint" || Number.isSafeInteger(value)) return String(value);
  throw slip(name, value, "a string");
};

export const bytes: Shape<Uint8Array> = (value, name) => {
  if (!isUint8Array(value)) throw slip(name, value, "a Uint8Array");
  return new Uint8Array(value);
};

export const date: Shape<Date> = (value, name) => {
  if (!isDate(value) || Number.isNaN(value.getTime())) throw slip(name, value, "a valid Date");
  return new Date(value);
};

/** Also takes digits in a string, as JSON has them, and a number that cannot have been rounded. */
function wholeNumber(least: bigint, most: bigint): Shape<bigint> {
  return (value, name) => {
    const whole = typeof value === "bigint" ? value : parseWhole(value);
    if (whole !== undefined && whole >= least && whole <= most) return whole;
    const rounded = typeof value === "number" && Number.isInteger(value) && value > least && value < most;
    throw slip(name, value, rounded ? "a bigint, since a number so large may have been rounded" : `a whole number from ${least} to ${most}`);
  };
}

function parseWhole(value: unknown): bigint | undefined {
  const exact = typeof value === "string" ? /^\s*(-?\d+|0x[\da-f]+)\s*$/i.test(value) : Number.isSafeInteger(value);
  return exact ? BigInt(value as string | number) : undefined;
}

export const uint64 = wholeNumber(0n, 2n ** 64n - 1n);
export const int64 = wholeNumber(-(2n ** 63n), 2n ** 63n - 1n);

const inUint32 = wholeNumber(0n, 2n ** 32n - 1n);
export const uint32: Shape<number> = (value, name) => (typeof value === "number" && value >>> 0 === value ? value : Number(inUint32(value, name)));

const optionals = new WeakSet<Shape>();

/** Takes undefined as left out. It is only for what moves no money and lifts no control by being left out. */
export function optional<T>(shape: Shape<T>): Shape<T | undefined> {
  const lenient: Shape<T | undefined> = (value, name) => (value === undefined ? undefined : shape(value, name));
  optionals.add(lenient);
  return lenient;
}

export function listOf<T>(item: Shape<T>): Shape<T[]> {
  return (value, name) => {
    if (!Array.isArray(value)) throw slip(name, value, "an array");
    const copy = new Array<T>(value.length);
    for (let i = 0; i < copy.length; i++) copy[i] = item(value[i], name); // this visits holes too
    return copy;
  };
}

/**
 * An object that has the `needed` fields, any of the others, and no more. Getters and inherited fields count.
 * A field that is there but undefined is refused like any other slip, unless its shape is `optional`.
 */
export function objectOf(shapes: Record<string, Shape>, needed: string[] = []): Shape<Fields> {
  const known = new Map(Object.entries(shapes));
  const names = [...known.keys()].filter((key) => !key.startsWith("$")).join(", ");
  return (value, name) => {
    if (Object.prototype.toString.call(value) !== "[object Object]" || isPromise(value)) throw slip(name, value, "a plain object");
    const given = value as Fields;
    const copy: Fields = {};
    for (const key of keysOf(given, name, known)) {
      const shape = known.get(key);
      if (!shape) throw malformed(`${name} cannot have ${JSON.stringify(key)}: the names are ${names}`);
      const field = given[key];
      if (field === undefined && !optionals.has(shape)) throw slip(key, field, needed.includes(key) ? "a value" : "a value, or leave it out");
      const taken = shape(field, key);
      if (taken !== undefined) copy[key] = taken;
    }
    for (const key of needed) {
      if (!(key in copy)) throw malformed(`${name} must have ${key}`);
    }
    return copy;
  };
}

function keysOf(given: Fields, name: string, known: Map<string, Shape>): Iterable<string> {
  const own = Object.keys(given);
  if (Object.getPrototypeOf(given) === Object.prototype) return own;
  const keys = new Set([...own, ...[...known.keys()].filter((key) => key in given)]);
  if (keys.size === 0 && !isLiteral(given)) throw malformed(`${name} is an instance of a class with no field that is known: give a plain object`);
  return keys;
}
