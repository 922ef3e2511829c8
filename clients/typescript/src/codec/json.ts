/**
 * JSON, read more carefully than `JSON.parse` does: whole numbers are exact, as `bigint`, and no field may be named
 * twice. Otherwise a file could show people one amount and the verifier another.
 */
import { MalformedError, wellFormed } from '../errors.ts';

export type Json = null | boolean | number | bigint | string | readonly Json[] | JsonObject;
export type JsonObject = { readonly [name: string]: Json };

const MAX_DEPTH = 64;
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s"[\]{},:]+/g;

export function parseJson(text: string): JsonObject {
  try {
    JSON.parse(text);
  } catch (error) {
    throw new MalformedError(`it is not JSON: ${(error as Error).message}`);
  }
  // The grammar is now known to hold, so commas and colons say nothing more.
  const tokens = text.matchAll(TOKEN);
  const next = () => tokens.next().value?.[0] ?? '';
  const value = (token: string, depth: number): Json => {
    wellFormed(depth <= MAX_DEPTH, 'it is nested too deeply');
    if (token === '[') {
      const items: Json[] = [];
      for (let item = next(); item !== ']'; item = next()) items.push(value(item, depth + 1));
      return items;
    }
    if (token === '{') {
      const fields = new Map<string, Json>();
      for (let quoted = next(); quoted !== '}'; quoted = next()) {
        const name: string = JSON.parse(quoted);
        wellFormed(!fields.has(name), `${quoted} is named twice`);
        fields.set(name, value(next(), depth + 1));
      }
      return Object.fromEntries(fields);
    }
    return /^-?\d{1,40}$/.test(token) ? BigInt(token) : JSON.parse(token);
  };
  const parsed = value(next(), 0);
  wellFormed(isObject(parsed), 'it is not a JSON object');
  return parsed;
}

export function printJson(value: Json, indent = ''): string {
  const inner = `${indent}  `;
  const block = (open: string, lines: string[], close: string) =>
    lines.length === 0 ? open + close : `${open}\n${inner}${lines.join(`,\n${inner}`)}\n${indent}${close}`;
  if (isObject(value)) {
    const fields = Object.entries(value).map(([name, field]) => `${JSON.stringify(name)}: ${printJson(field, inner)}`);
    return block('{', fields, '}');
  }
  if (Array.isArray(value)) {
    const items = value.map((item) => printJson(item, inner));
    return block('[', items, ']');
  }
  return typeof value === 'bigint' ? value.toString() : JSON.stringify(value);
}

export function isObject(value: Json | undefined): value is JsonObject {
  return typeof value === 'object' && value !== null && !Array.isArray(value);
}

export function textIn(parent: JsonObject, name: string): string {
  const value = parent[name];
  wellFormed(typeof value === 'string', `"${name}" is missing, or is not a string`);
  return value;
}

export function numberIn(parent: JsonObject, name: string): number {
  const value = parent[name];
  wellFormed(
    typeof value === 'bigint' && Number.isSafeInteger(Number(value)),
    `"${name}" is missing, or is not a whole number`,
  );
  return Number(value);
}

export function numbersIn(parent: JsonObject, name: string): readonly number[] {
  const value = parent[name];
  wellFormed(Array.isArray(value), `"${name}" is missing, or is not a list`);
  return value.map((item) => numberIn({ [name]: item }, name));
}

export function objectIn(parent: JsonObject, name: string): JsonObject {
  const value = parent[name];
  wellFormed(isObject(value), `"${name}" is missing, or is not an object`);
  return value;
}

export function objectsIn(parent: JsonObject, name: string): readonly JsonObject[] {
  const value = parent[name];
  wellFormed(Array.isArray(value) && value.every(isObject), `"${name}" is missing, or is not a list of objects`);
  return value;
}

export function textsIn(parent: JsonObject, name: string): readonly string[] {
  const value = parent[name];
  wellFormed(
    Array.isArray(value) && value.every((item) => typeof item === 'string'),
    `"${name}" is missing, or is not a list of strings`,
  );
  return value;
}

export function allowOnly(parent: JsonObject, ...names: string[]): void {
  const stranger = Object.keys(parent).find((name) => !names.includes(name));
  wellFormed(stranger === undefined, `"${stranger}" is not a known field`);
}
