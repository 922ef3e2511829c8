/**
 * Fixed layouts, as in docs/formats.md. Each is declared once and both reads and writes, so the two cannot drift apart.
 * Reading believes no length, and writing never truncates: both throw MalformedError instead.
 */
import { MalformedError, wellFormed } from '../errors.ts';
import { fromUtf8, type Hex, toUtf8 } from './bytes.ts';
import { Input, Output } from './cursor.ts';

export interface Layout<T> {
  read(input: Input): T;
  write(value: T, output: Output): void;
}

export type ValueOf<L> = L extends Layout<infer T> ? T : never;

export function decode<T>(layout: Layout<T>, bytes: Uint8Array): T {
  const input = new Input(bytes);
  const value = layout.read(input);
  wellFormed(input.remaining === 0, 'bytes are left over');
  return value;
}

export function encode<T>(layout: Layout<T>, value: NoInfer<T>): Uint8Array {
  return Output.lend(
    (output) => layout.write(value, output),
    (written) => written.slice(),
  );
}

/** The same bytes, seen as another type. */
export function converted<A, B>(layout: Layout<A>, from: (value: A) => B, to: (value: B) => A): Layout<B> {
  return {
    read: (input) => from(layout.read(input)),
    write: (value, output) => layout.write(to(value), output),
  };
}

/** A layout whose values must also keep a rule, on the way in and on the way out. */
export function checked<T>(layout: Layout<T>, rule: (value: T) => boolean, complaint: string): Layout<T> {
  const check = (value: T) => {
    wellFormed(rule(value), complaint);
    return value;
  };
  return converted(layout, check, check);
}

/** Exactly this many bytes. */
export function fixed(length: number): Layout<Hex> {
  const complaint = `a value is not ${2 * length} hex digits`;
  return {
    read: (input) => input.hex(length),
    write(value, output) {
      wellFormed(value.length === 2 * length, complaint);
      output.hex(value);
    },
  };
}

const NOT_WHOLE = 'a number is not whole, or is beyond 2^53';

/** A signed number of several words of 32 bits. */
function long(words: number): Layout<bigint> {
  const bits = 32 * words;
  return {
    read(input) {
      let value = 0n;
      for (let word = 0; word < words; word++) value = (value << 32n) | BigInt(input.unsigned(4));
      return BigInt.asIntN(bits, value);
    },
    write(value, output) {
      if (typeof value !== 'bigint') throw new MalformedError(`${value} is not a bigint`);
      if (BigInt.asIntN(bits, value) !== value) throw doesNotFit(value, bits);
      for (let shift = BigInt(bits - 32); shift >= 0n; shift -= 32n)
        output.integer(Number(BigInt.asUintN(32, value >> shift)), 4);
    },
  };
}

function short(length: number, wrap: (value: number) => number): Layout<number> {
  return {
    read: (input) => wrap(input.unsigned(length)),
    write(value, output) {
      wellFormed(Number.isSafeInteger(value), NOT_WHOLE);
      if (wrap(value) !== value) throw doesNotFit(value, 8 * length);
      output.integer(value, length);
    },
  };
}

function doesNotFit(value: bigint | number, bits: number): MalformedError {
  return new MalformedError(`${value} does not fit in ${bits} bits`);
}

export const u8 = short(1, (value) => value & 0xff);
export const u16 = short(2, (value) => value & 0xffff);
export const i32 = short(4, (value) => value | 0);
/** Amounts, accounts, and anything else that a transaction's author may choose freely. */
export const i64 = long(2);
/** A sum of amounts. */
export const i128 = long(4);
/** An `i64` that the ledger counts out itself, such as a height or a time, and that so stays far below 2^53. */
export const count: Layout<number> = {
  read(input) {
    const value = (input.unsigned(4) | 0) * 2 ** 32 + input.unsigned(4);
    wellFormed(Number.isSafeInteger(value), NOT_WHOLE);
    return value;
  },
  write(value, output) {
    wellFormed(Number.isSafeInteger(value), NOT_WHOLE);
    output.integer(Math.floor(value / 2 ** 32), 4);
    output.integer(value, 4);
  },
};

export const flag = converted(
  checked(u8, (byte) => byte <= 1, 'a flag is neither 0 nor 1'),
  Boolean,
  Number,
);

export const hash = fixed(32);
export const publicKey = fixed(32);
export const signature = fixed(64);

export function bytes(length: Layout<number>): Layout<Uint8Array> {
  return {
    read: (input) => new Uint8Array(input.take(length.read(input))),
    write(value, output) {
      length.write(value.length, output);
      output.push(value);
    },
  };
}

export function text(length: Layout<number>): Layout<string> {
  const read = (encoded: Uint8Array) => {
    const decoded = fromUtf8(encoded);
    wellFormed(decoded !== undefined, 'a text is not UTF-8');
    return decoded;
  };
  return converted(bytes(length), read, toUtf8);
}

export function list<T>(length: Layout<number>, item: Layout<T>): Layout<readonly T[]> {
  return {
    read(input) {
      const size = length.read(input);
      wellFormed(size >= 0 && size <= input.remaining, 'the bytes end too early');
      const values: T[] = [];
      while (values.length < size) values.push(item.read(input));
      return values;
    },
    write(values, output) {
      length.write(values.length, output);
      for (const value of values) item.write(value, output);
    },
  };
}

/** All that is left, with no count before it. */
export function rest<T>(item: Layout<T>): Layout<readonly T[]> {
  return {
    read(input) {
      const values: T[] = [];
      while (input.remaining > 0) values.push(item.read(input));
      return values;
    },
    write(values, output) {
      for (const value of values) item.write(value, output);
    },
  };
}

/** A zero byte, or a one and the value. */
export function optional<T>(item: Layout<T>): Layout<T | undefined> {
  return {
    read: (input) => (flag.read(input) ? item.read(input) : undefined),
    write(value, output) {
      flag.write(value !== undefined, output);
      if (value !== undefined) item.write(value, output);
    },
  };
}

/** Whether this byte is there. What follows must never begin with it. */
export function mark(byte: number): Layout<boolean> {
  return {
    read: (input) => input.peek() === byte && u8.read(input) === byte,
    write(present, output) {
      if (present) u8.write(byte, output);
    },
  };
}

/** Fields one after another, in the order in which they are named. */
export function struct<T extends object>(fields: { [K in keyof T]: Layout<T[K]> }): Layout<Readonly<T>> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    read(input) {
      const value = {} as T;
      for (const name of names) value[name] = fields[name].read(input);
      return value;
    },
    write(value, output) {
      for (const name of names) fields[name].write(value[name], output);
    },
  };
}

/** One byte that stands for a word: `first` for the first, and so on. */
export function oneOf<const W extends string>(
  what: string,
  first: number,
  words: readonly W[],
  codes: Partial<Record<string, number>> = {},
): Layout<W> {
  let next = first;
  const byCode = new Map(
    words.map((word) => {
      next = (codes[word] ?? next) + 1;
      return [next - 1, word];
    }),
  );
  const inOrder = [...byCode.keys()];
  return converted(
    u8,
    (code) => {
      const word = byCode.get(code);
      wellFormed(word !== undefined, `unknown ${what}`);
      return word;
    },
    (word) => {
      wellFormed(words.includes(word), `unknown ${what}`);
      return inOrder[words.indexOf(word)] as number;
    },
  );
}

type Variant<V> = { [K in keyof V]: { readonly type: K } & ValueOf<V[K]> }[keyof V];

/** One byte that chooses a layout, counting from `first` in the order in which they are named, and then that layout. `tags` makes the count jump. */
export function union<V extends Record<string, Layout<object>>>(
  what: string,
  first: number,
  variants: V,
  tags: Partial<Record<keyof V, number>> = {},
): Layout<Variant<V>> {
  const tag = oneOf(what, first, Object.keys(variants), tags);
  const variant = (type: string) => variants[type] as Layout<object>;
  return {
    read(input) {
      const type = tag.read(input);
      return { type, ...variant(type).read(input) } as Variant<V>;
    },
    write(value, output) {
      tag.write(value.type as string, output);
      variant(value.type as string).write(value, output);
    },
  };
}
