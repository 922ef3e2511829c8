import { base64, hex } from '@scure/base';
import { MalformedError } from '../errors.ts';

/** Hashes, keys and signatures are lower-case hexadecimal, so that `===` compares them. */
export type Hex = string;

export function toHex(bytes: Uint8Array): Hex {
  return hex.encode(bytes);
}

export function fromHex(text: string): Uint8Array {
  try {
    return hex.decode(text);
  } catch {
    throw new MalformedError('a value is not hexadecimal');
  }
}

export function toBase64(bytes: Uint8Array): string {
  return base64.encode(bytes);
}

export function fromBase64(text: string): Uint8Array {
  try {
    return base64.decode(text);
  } catch {
    throw new MalformedError('a value is not base64');
  }
}

export function toUtf8(text: string): Uint8Array {
  return new TextEncoder().encode(text);
}

/** Undefined if the bytes are not UTF-8. A leading byte-order mark is kept, so that no two encodings read alike. */
export function fromUtf8(bytes: Uint8Array): string | undefined {
  try {
    return new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    return undefined;
  }
}
