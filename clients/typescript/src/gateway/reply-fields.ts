import { isObject } from '../codec/json.ts';

/** Parsed, a value takes many times the room of its text. Of the fields that the client reads, the handovers have the most values. */
const MAX_VALUES = 100_000;

const [QUOTE, BACKSLASH, COMMA, OPEN_OBJECT, CLOSE_OBJECT, OPEN_LIST, CLOSE_LIST] = [...'"\\,{}[]'].map((char) =>
  char.charCodeAt(0),
);

/** What is not a JSON object, such as a proxy's error page, has no fields. */
export function fieldsOf(text: string): Record<string, unknown> {
  try {
    const parsed = JSON.parse(text.length <= MAX_VALUES ? text : withoutCrowdedFields(text));
    return isObject(parsed) ? parsed : {};
  } catch {
    return {};
  }
}

/**
 * Leaves out, unparsed, each field with too many values, such as a long statement's entries for people. If the other fields
 * together have too many as well, nothing is left.
 */
function withoutCrowdedFields(text: string): string {
  const kept: string[] = [];
  let [depth, start, values, keptValues] = [0, 0, 0, 0];
  if (!text.trimStart().startsWith('{')) return '';
  for (let at = 0; at < text.length && keptValues <= 2 * MAX_VALUES; at++) {
    const char = text.charCodeAt(at);
    if (char === QUOTE) {
      for (at++; at < text.length && text.charCodeAt(at) !== QUOTE; at++) if (text.charCodeAt(at) === BACKSLASH) at++;
    } else if (char === OPEN_OBJECT || char === OPEN_LIST) {
      if (depth++ === 0) start = at + 1;
      values++;
    } else if (depth === 1 && (char === COMMA || char === CLOSE_OBJECT)) {
      if (values <= MAX_VALUES) {
        kept.push(text.slice(start, at));
        keptValues += values + 1;
      }
      if (char === CLOSE_OBJECT) return `{${kept.join()}}`;
      [start, values] = [at + 1, 0];
    } else if (char === CLOSE_OBJECT || char === CLOSE_LIST) {
      if (--depth === 0) return '';
    } else if (char === COMMA) {
      values++;
    }
  }
  return '';
}
