import { ed25519 } from '@noble/curves/ed25519.js';
import { fromHex, type Hex, toHex } from '../codec/bytes.ts';
import { wellFormed } from '../errors.ts';

const BYTES = 32;

/** Whoever holds a private key. It may answer later, so that the key can live in WebCrypto or in hardware. */
export interface Signer {
  readonly publicKey: Hex;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

export function signerFromSeed(seed: Uint8Array): Signer {
  wellFormed(seed.length === BYTES, `an Ed25519 seed has ${BYTES} bytes, not ${seed.length}`);
  const secret = Uint8Array.from(seed);
  return { publicKey: toHex(ed25519.getPublicKey(secret)), sign: (message) => ed25519.sign(message, secret) };
}

/**
 * The ledger's one signature rule: S, A and R are canonical, neither A nor R has small order, and the cofactored
 * equation holds. The library's strict mode is all of that but the order of R. WebCrypto leaves out the cofactor, and so
 * would refuse signatures that the ledger accepts.
 */
export function verifySignature(publicKey: Hex, message: Uint8Array, signature: Hex): boolean {
  const bytes = fromHex(signature);
  return (
    ed25519.verify(bytes, message, fromHex(publicKey), { zip215: false }) &&
    !ed25519.Point.fromBytes(bytes.subarray(0, BYTES)).isSmallOrder()
  );
}
