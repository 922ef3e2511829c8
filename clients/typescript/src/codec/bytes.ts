import { base64, hex } from '@scure/base';
import { MalformedError, wellFormed } from '../errors.ts';
import { nodeBuffer } from '../platform.ts';

/** Hashes, keys and signatures are lower-case hexadecimal, so that `===` compares them. */
export type Hex = string;

const NOT_HEX = 'a value is not hexadecimal';
const DIGITS = Int8Array.from({ length: 128 }, (_, code) =>
  '0123456789abcdef'.indexOf(String.fromCharCode(code).toLowerCase()),
);
const ENCODER = new TextEncoder();
const DECODER = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true });

export function toHex(bytes: Uint8Array): Hex {
  return nodeBuffer?.from(bytes).toString('hex') ?? hex.encode(bytes);
}

/** For many parts of one array, none of which is then copied. */
export function hexOfParts(bytes: Uint8Array): (start: number, end: number) => Hex {
  const view = nodeBuffer?.from(bytes.buffer, bytes.byteOffset, bytes.length);
  return (start, end) => view?.toString('hex', start, end) ?? hex.encode(bytes.subarray(start, end));
}

export function fromHex(text: string): Uint8Array {
  const bytes = new Uint8Array(text.length >> 1);
  hexInto(text, bytes, 0);
  return bytes;
}

/** For public bytes that go to Node and are not kept. An array of their own would cost an allocation outside the heap. */
export function fromHexPooled(text: string): Uint8Array {
  const bytes = nodeBuffer?.allocUnsafe(text.length >> 1) ?? new Uint8Array(text.length >> 1);
  hexInto(text, bytes, 0);
  return bytes;
}

/** Decodes in place, which no library does strictly. */
export function hexInto(text: string, target: Uint8Array, start: number): void {
  wellFormed(typeof text === 'string' && text.length % 2 === 0, NOT_HEX);
  for (let at = 0; at < text.length; at += 2) {
    const byte = ((DIGITS[text.charCodeAt(at)] ?? -1) << 4) | (DIGITS[text.charCodeAt(at + 1)] ?? -1);
    wellFormed(byte >= 0, NOT_HEX);
    target[start + (at >> 1)] = byte;
  }
}

export function toBase64(bytes: Uint8Array): string {
  return nodeBuffer?.from(bytes).toString('base64') ?? base64.encode(bytes);
}

export function fromBase64(text: string): Uint8Array {
  // Node skips what it cannot read, so its result counts only if it encodes to the same text.
  const lenient = nodeBuffer?.from(text, 'base64');
  if (lenient?.toString('base64') === text) return new Uint8Array(lenient);
  try {
    return base64.decode(text);
  } catch {
    throw new MalformedError('a value is not base64');
  }
}

export function joined(parts: readonly Uint8Array[]): Uint8Array {
  const bytes = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    bytes.set(part, offset);
    offset += part.length;
  }
  return bytes;
}

export function toUtf8(text: string): Uint8Array {
  return ENCODER.encode(text);
}

/** Undefined if the bytes are not UTF-8. A leading byte-order mark is kept, so that no two encodings read alike. */
export function fromUtf8(bytes: Uint8Array): string | undefined {
  try {
    return DECODER.decode(bytes);
  } catch {
    return undefined;
  }
}
