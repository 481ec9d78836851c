// Lexicons are open: they let unknown fields and values pass. A server that is held to them may
// send neither, so this looks for what the library's own check allows.

import assert from "node:assert/strict";
import type { Lexicons } from "@atproto/lexicon";

/** As much of any Lexicon type as the check needs. */
export type Schema = {
  type: string;
  ref?: string;
  items?: Schema;
  properties?: Record<string, Schema>;
  knownValues?: string[];
};

/** Fails if `value` has a field or a value that `schema` does not declare. */
export function assertDeclared(lexicons: Lexicons, schema: Schema, value: unknown, path: string) {
  if (value === null) return;
  if (schema.ref) {
    assertDeclared(lexicons, lexicons.getDefOrThrow(schema.ref) as Schema, value, path);
  } else if (schema.items) {
    for (const item of value as unknown[])
      assertDeclared(lexicons, schema.items, item, `${path}[]`);
  } else if (schema.properties) {
    for (const [name, field] of Object.entries(value as object)) {
      assert(schema.properties[name], `${path}.${name} is not in the Lexicon`);
      assertDeclared(lexicons, schema.properties[name], field, `${path}.${name}`);
    }
  } else if (schema.knownValues) {
    assert(schema.knownValues.includes(value as string), `${path} is ${value}, which is unknown`);
  }
}
