// The shapes of the API's messages, made from their schemas.
import { create, type DescField, type DescMessage, type Message, ScalarType } from "@bufbuild/protobuf";
import type { RequestBody } from "./core/call.js";
import { RequestSchema } from "./gen/tollgate/v1/clearing_pb.js";
import { PaymentIdSchema } from "./gen/tollgate/v1/types_pb.js";
import { bytes, type Fields, flag, int64, listOf, money, objectOf, optional, type Shape, slip, such, text, uint32, uint64 } from "./shape.js";

/** These may be undefined, since leaving one out moves no money, lifts no control and names nothing else. */
const harmless = new Set([
  "Terms.memo", "Terms.reference", "Terms.voteTimeoutMs", "Terms.proposer", "Fence.holder",
  "AcquireRequest.ttlMs", "RenewRequest.ttlMs", "PayRequest.wait", "VoteRequest.wait", "StatusRequest.wait", "StatusRequest.detail",
  "StatementRequest.cursor", "StatementRequest.limit", "FeedRequest.cursor", "FeedRequest.limit", "ListAccountsRequest.cursor", "ListHoldsRequest.cursor",
]);

const made = new Map<DescMessage, Shape<Fields>>();

/** What may be given for a message. Protobuf alone would ignore an unknown name, and take null for none and "false" for true. */
export function messageOf(schema: DescMessage): Shape<Fields> {
  if (!made.has(schema)) made.set(schema, make(schema));
  return made.get(schema)!;
}

function make(schema: DescMessage): Shape<Fields> {
  const needed = schema === PaymentIdSchema ? ["key"] : []; // terms take an empty id for none
  const shape = objectOf({ ...fieldsOf(schema), $unknown: optional((fields) => structuredClone(fields)) }, needed);
  return (value, name) => {
    const copy = shape(value, name);
    // A newer server may have sent fields that must go back to it. Only a whole message can carry them.
    return copy.$unknown ? Object.assign(create(schema, copy), { $unknown: copy.$unknown as Message["$unknown"] }) : copy;
  };
}

/** The shape of each field. A message's own name is checked and dropped, since a copy may lack fields that a message always has. */
export function fieldsOf(schema: DescMessage): Record<string, Shape> {
  const named = such(schema.typeName, (value) => value === schema.typeName);
  const shapes: Record<string, Shape> = { $typeName: (value) => void named(value, "the type") };
  for (const field of schema.fields) {
    const shape = field.fieldKind === "list" ? listOf(itemOf(field)) : itemOf(field);
    shapes[field.localName] = harmless.has(`${schema.name}.${field.localName}`) ? optional(shape) : shape;
  }
  return shapes;
}

function itemOf(field: DescField): Shape {
  if (field.message) return messageOf(field.message);
  switch (field.scalar) {
    case ScalarType.BYTES:
      return bytes;
    case ScalarType.BOOL:
      return flag;
    case ScalarType.STRING:
      return text;
    case ScalarType.UINT32:
      return uint32;
    case ScalarType.UINT64:
      return uint64;
    case ScalarType.INT64:
    case ScalarType.SINT64:
      return field.name.endsWith("_us") ? int64 : amount;
    default:
      throw new Error(`${field} has a type that has no shape`);
  }
}

/** The API's signed 64-bit fields are amounts, apart from its times. */
export const amount: Shape<bigint> = (value, name) => int64(typeof value === "number" && value !== 0 ? money(value, name) : value, name);

const requests = new Map(RequestSchema.oneofs[0].fields.map((field) => [field.localName, messageOf(field.message!)]));
const choice = objectOf({ case: text, value: (value) => value }, ["case", "value"]);

/** A payment whose fields have come out of their shapes, and that no caller can reach. Checking it again would cost a tenth of its time. */
export class CheckedPay {
  readonly case = "pay";
  constructor(readonly value: Fields) {}
}

export const request: Shape<RequestBody> = (value, name) => {
  if (value instanceof CheckedPay) return value;
  const chosen = choice(value, name) as { case: string; value: unknown };
  const shape = requests.get(chosen.case);
  if (!shape) throw slip("case", chosen.case, "the name of a request, such as getAccount");
  return { case: chosen.case, value: shape(chosen.value, "the request") } as RequestBody;
};
