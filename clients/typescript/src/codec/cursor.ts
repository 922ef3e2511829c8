import { wellFormed } from '../errors.ts';
import { type Hex, hexInto, hexOfParts } from './bytes.ts';

/** The bytes that a layout reads, from first to last. */
export class Input {
  #position = 0;
  readonly #hexOf: (start: number, end: number) => Hex;

  constructor(private readonly bytes: Uint8Array) {
    this.#hexOf = hexOfParts(bytes);
  }

  get remaining(): number {
    return this.bytes.length - this.#position;
  }

  /** The next byte, which stays unread. */
  peek(): number | undefined {
    return this.bytes[this.bytes.length - this.remaining];
  }

  take(length: number): Uint8Array {
    return this.bytes.subarray(this.#skip(length), this.#position);
  }

  hex(length: number): Hex {
    return this.#hexOf(this.#skip(length), this.#position);
  }

  /** Reads up to four bytes, the highest first. */
  unsigned(length: number): number {
    let value = 0;
    for (let at = this.#skip(length); at < this.#position; at++) value = 256 * value + (this.bytes[at] as number);
    return value;
  }

  #skip(length: number): number {
    wellFormed(length >= 0 && length <= this.remaining, 'the bytes end too early');
    this.#position += length;
    return this.#position - length;
  }
}

const SCRATCH_BYTES = 8192;

/** A new array costs more than writing a transaction into one, so one is kept for whoever writes next. */
let scratch: Uint8Array | undefined;

/** The bytes that a layout writes. */
export class Output {
  #length = 0;

  private constructor(private bytes: Uint8Array) {}

  /** Shows `use` what was written. Those bytes are overwritten once it has returned. */
  static lend<R>(write: (output: Output) => void, use: (bytes: Uint8Array) => R): R {
    const borrowed = scratch ?? new Uint8Array(SCRATCH_BYTES);
    scratch = undefined;
    const output = new Output(borrowed);
    write(output);
    const written = output.bytes.subarray(0, output.#length);
    const result = use(written);
    // A seed may have been among them.
    written.fill(0);
    scratch = borrowed;
    return result;
  }

  push(part: Uint8Array): void {
    const start = this.#extend(part.length);
    this.bytes.set(part, start);
  }

  hex(digits: Hex): void {
    const start = this.#extend(digits.length >> 1);
    hexInto(digits, this.bytes, start);
  }

  /** Writes the lowest bytes of a number of 32 bits, the highest first. */
  integer(value: number, length: number): void {
    const start = this.#extend(length);
    for (let at = 0; at < length; at++) this.bytes[start + at] = value >>> (8 * (length - 1 - at));
  }

  #extend(length: number): number {
    this.#length += length;
    if (this.#length > this.bytes.length) {
      const larger = new Uint8Array(2 * this.#length);
      larger.set(this.bytes);
      this.bytes = larger;
    }
    return this.#length - length;
  }
}
