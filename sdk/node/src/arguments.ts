// Every method of a Client and of a Lease declares its arguments here. They are checked and copied before the method runs.
// So no method sees what it cannot understand, or what its caller has changed since the call.
import { isUint8Array } from "node:util/types";
import type { Client } from "./client.js";
import { FeeSchema, SettlementSchema } from "./gen/tollgate/v1/clearing_pb.js";
import { PaymentIdSchema, ResourceSchema, TerminalSchema, TermsSchema } from "./gen/tollgate/v1/types_pb.js";
import type { Lease } from "./lease.js";
import { amount, fieldsOf, messageOf, request } from "./messages.js";
import { restrictions } from "./restrictions.js";
import { abortSignal, bytes, date, type Fields, flag, handler, isLiteral, listOf, malformed, money, objectOf, optional, type Shape, such, text, uint32, uint64 } from "./shape.js";

const id = messageOf(PaymentIdSchema);
const terms = messageOf(TermsSchema);
const resource = messageOf(ResourceSchema);
const signal = optional(abortSignal);
const account = uint64;
const member = optional(uint32); // of a read

/** A terminal or, with no number, a whole member. */
export const party = objectOf(fieldsOf(TerminalSchema), ["member"]);
/** A number of 0 is the whole member, so that must be said. */
const terminal = objectOf(fieldsOf(TerminalSchema), ["member", "number"]);

export const proposal = objectOf({ id, terms }, ["id", "terms"]);
/** payAll copies these itself, since a bad one must fail alone. */
const proposals = such("an array of { id, terms }", Array.isArray);

const dates = { from: optional(date), until: optional(date), signal };
const controls = objectOf({ frozen: flag, closing: flag, floor: amount });
const voter: Shape = (value, name) => {
  const copy = party(value, name);
  if (copy.member === 0) throw malformed("the voter's member is 0, which would require nobody: give a member, or leave the voter out");
  return copy;
};
const demands = objectOf({ voter, fees: listOf(objectOf(fieldsOf(FeeSchema), ["currency"])) });
const leaseOptions = objectOf({ ttlMs: optional(uint32), try: optional(flag), signal, queued: optional(handler) });
const maxHoldMs = such("a time that is not negative, or Infinity", (value) => typeof value === "number" && value >= 0);
const poolSettings = objectOf({ slots: uint32, sharedWith: listOf(uint32), maxHoldMs });

/** The handlers in an object are still called on the caller's own, where they may keep their state. */
function withHandlers(shape: Shape<Fields>): Shape {
  return (value, name) => {
    const copy = shape(value, name);
    for (const [key, field] of Object.entries(copy)) {
      if (typeof field === "function") copy[key] = field.bind(value);
    }
    return copy;
  };
}

/** Is objectOf for an object with handlers. A class's instance may have fields of its own. */
function settingsOf(shapes: Record<string, Shape>, needed?: string[]): Shape {
  const shape = objectOf(shapes, needed);
  const names = [...Object.keys(shapes), "then"]; // which shows a promise
  const known = (given: Fields) => Object.fromEntries(names.flatMap((key) => (key in given ? [[key, given[key]]] : [])));
  const isInstance = (value: unknown) => Object.prototype.toString.call(value) === "[object Object]" && !isLiteral(value as object);
  return withHandlers((value, name) => shape(isInstance(value) ? known(value as Fields) : value, name));
}

const pemText = such<string | Uint8Array>("PEM, in a Buffer", (value) => typeof value === "string" || isUint8Array(value));
const pem: Shape = (value, name) => Buffer.from(pemText(value, name));
const told = optional(handler);
const config = settingsOf({
  servers: listOf(text),
  onlyThese: optional(flag),
  credentials: settingsOf({ ca: pem, cert: pem, key: pem, renewed: told }),
  forMember: optional(flag),
  vote: told, preview: told, consent: told, voteAll: told, outcome: told, error: told,
}, ["servers", "credentials"]);

/** A method's arguments, by name and in order, and how it tells of a slip in them. */
interface Signature {
  shapes: Record<string, Shape>;
  fail(error: unknown): unknown;
  /** It ignores further arguments, as a function that is given to `map` or to an emitter must. */
  lax?: boolean;
}

function returns(shapes: Signature["shapes"]): Signature {
  const fail = (error: unknown) => {
    throw error;
  };
  return { shapes, fail, lax: true };
}

function resolves(shapes: Signature["shapes"]): Signature {
  return { shapes, fail: (error) => Promise.reject(error) };
}

function yields(shapes: Signature["shapes"]): Signature {
  async function* fail(error: unknown) {
    throw error;
  }
  return { shapes, fail };
}

/** A method that has no signature does not compile. */
type Signatures<T> = { [Name in keyof T as T[Name] extends Function ? Name : never]: Signature };

export const connectSignature = { connect: resolves({ config, signal }) };

export const clientSignatures: Signatures<Client> = {
  close: returns({}),
  freshTime: resolves({ signal }),
  freshId: resolves({ terms, signal }),
  newId: returns({ terms }),
  call: resolves({ request, signal }),

  pay: resolves({ id, terms, signal }),
  payAll: resolves({ proposals, signal, done: optional(handler) }),
  propose: resolves({ id, terms, signal }),
  capture: resolves({ id, signal }),
  capturePart: resolves({ id, amount: money, signal }),
  captureMore: resolves({ id, hold: id, amount: money, signal }),
  raise: resolves({ id, hold: id, total: money, signal }),
  cancel: resolves({ id, signal }),
  status: resolves({ id, signal }),
  receipt: resolves({ id, signal }),
  refunds: resolves({ sale: id, signal }),
  order: resolves({ account, reference: text, signal }),
  holds: yields({ member, signal }),

  account: resolves({ account, signal }),
  accounts: yields({ member, signal }),
  find: yields({ account, reference: text, options: optional(objectOf(dates)) }),
  lookUp: yields({ reference: text, options: optional(objectOf(dates)) }),
  statement: resolves({ account, options: optional(objectOf({ ...dates, cursor: optional(text), limit: optional(uint32) })) }),
  follow: yields({ cursor: optional(text), signal }),
  followWithTerms: yields({ cursor: optional(text), signal }),
  periods: resolves({ signal }),
  settlement: resolves({ period: uint32, signal }),
  settledPostings: yields({ period: uint32, signal }),
  report: resolves({ period: uint32, signal }),
  checkSettlement: resolves({ settlement: objectOf({ ...fieldsOf(SettlementSchema), $unknown() {} }, ["period", "positions"]), signal }),

  inviters: resolves({ signal }),
  setInviters: resolves({ members: listOf(uint32), signal }),
  liftInviters: resolves({ signal }),
  confinement: resolves({ terminal, signal }),
  confine: resolves({ terminal, restrictions, signal }),
  requirement: resolves({ member, signal }),
  require: resolves({ member: uint32, demands, signal }),
  setDailyLimit: resolves({ account, limit: (value, name) => (value === null ? null : money(value, name)), signal }),
  setControls: resolves({ account, controls, signal }),
  guard: resolves({ account, signal }),
  unguard: resolves({ account, signal }),
  screen: resolves({ account, signal }),
  unscreen: resolves({ account, signal }),

  acquire: resolves({ resource, options: optional(withHandlers(leaseOptions)) }),
  get: resolves({ resource, signal }),
  getSlot: resolves({ resource, slot: uint32, signal }),
  inspect: resolves({ resource, signal }),
  watch: yields({ resource, signal }),
  declarePool: resolves({ resource, settings: poolSettings, signal }),
  deletePool: resolves({ resource, signal }),
};

export const leaseSignatures: Signatures<Lease> = {
  put: resolves({ version: uint64, data: bytes, signal }),
  putSlot: resolves({ version: uint64, data: bytes, signal }),
  delete: resolves({ version: uint64, signal }),
  deleteSlot: resolves({ version: uint64, signal }),
  release: resolves({ signal }),
};

/** Has each of an object's methods take its arguments through its signature. */
export function enforce(methods: object, signatures: Record<string, Signature>): void {
  for (const [name, { shapes, fail, lax }] of Object.entries(signatures)) {
    const method = (methods as Record<string, Function>)[name];
    const declared = Object.entries(shapes);
    const take = (given: unknown[]) => {
      if (!lax && given.length > declared.length) throw malformed(`${name} has too many arguments: it takes ${Object.keys(shapes).join(", ")}`);
      return declared.map(([argument, shape], i) => shape(given[i], argument));
    };
    function checked(this: unknown, ...given: unknown[]): unknown {
      let taken: unknown[];
      try {
        taken = take(given);
      } catch (error) {
        return fail(error);
      }
      return method.apply(this, taken);
    }
    Object.defineProperty(methods, name, { value: Object.defineProperty(checked, "name", { value: name }) });
  }
}
