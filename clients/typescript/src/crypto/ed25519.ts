import { ED25519_TORSION_SUBGROUP, ed25519 } from '@noble/curves/ed25519.js';
import { abytes, bytesToNumberLE } from '@noble/curves/utils.js';
import { base64urlnopad } from '@scure/base';
import { fromHex, fromHexPooled, type Hex, toHex } from '../codec/bytes.ts';
import { wellFormed } from '../errors.ts';
import { nodeCrypto } from '../platform.ts';

const BYTES = 32;
const REMEMBERED_SIGNATURES = 4096;
const REMEMBERED_KEYS = 4096;
const Y_MASK = 2n ** 255n - 1n;
const SMALL_ORDER_YS = ED25519_TORSION_SUBGROUP.map((point) => bytesToNumberLE(fromHex(point)) & Y_MASK);
/** Every y that is of small order or too large has one of these as its second byte. */
const DOUBTFUL_SECOND_BYTES = [...SMALL_ORDER_YS, Y_MASK].map((y) => Number((y >> 8n) & 0xffn));

/** Many answers share one seal, and many transactions one signature. Each item is key, message and signature. */
const knownValid = new Set<string>();
const beingChecked = new Map<string, Promise<boolean>>();
/** Loading a key costs half as much as checking a signature with it. */
const loadedKeys = new Map<Hex, ReturnType<typeof load>>();

/** Whoever holds a private key. It may answer later, so that the key can live in WebCrypto or in hardware. */
export interface Signer {
  readonly publicKey: Hex;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

export function signerFromSeed(seed: Uint8Array): Signer {
  wellFormed(seed.length === BYTES, `an Ed25519 seed has ${BYTES} bytes, not ${seed.length}`);
  const secret = Uint8Array.from(seed);
  const key = ed25519.getPublicKey(secret);
  const publicKey = toHex(key);
  const native = nodeCrypto?.createPrivateKey({
    format: 'jwk',
    key: { ...jwkOf(key), d: base64urlnopad.encode(secret) },
  });
  const sign = (message: Uint8Array) => {
    const signature = new Uint8Array(
      (native && nodeCrypto?.sign(null, message, native)) ?? ed25519.sign(message, secret),
    );
    remember(claimOf(publicKey, message, toHex(signature)));
    return signature;
  };
  return { publicKey, sign };
}

/**
 * The ledger's one signature rule: S, A and R are canonical, neither A nor R has small order, and the cofactored
 * equation holds. Node leaves out the cofactor. That is stricter, so what it accepts is valid, and what it refuses is
 * checked again by the portable library.
 */
export function verifySignature(publicKey: Hex, message: Uint8Array, signature: Hex): boolean {
  const claim = claimOf(publicKey, message, signature);
  if (knownValid.has(claim)) return true;
  const { key, isAcceptable, native } = loaded(publicKey);
  const bytes = abytes(fromHex(signature), 2 * BYTES);
  const valid =
    isAcceptable &&
    isAcceptableSignature(bytes) &&
    ((native && nodeCrypto?.verify(null, message, native, bytes)) ||
      ed25519.verify(bytes, message, key, { zip215: false }));
  if (valid) remember(claim);
  return valid;
}

export type Verify = typeof verifySignature;

/**
 * Runs checks that have no effects, and has their signatures verified on Node's other threads. The checks are first told
 * that every signature holds. Unless they pass and Node then accepts them all, they run again in the usual way.
 */
export async function verifyingAside<T>(checks: (verify: Verify) => T): Promise<T> {
  if (nodeCrypto === undefined) return checks(verifySignature);
  const signed: Parameters<Verify>[] = [];
  try {
    const result = checks((...each) => signed.push(each) > 0);
    if ((await Promise.all(signed.map((each) => isAcceptedAside(...each)))).every(Boolean)) return result;
  } catch {
    // The usual way says what is wrong first.
  }
  return checks(verifySignature);
}

function isAcceptedAside(publicKey: Hex, message: Uint8Array, signature: Hex): boolean | Promise<boolean> {
  const claim = claimOf(publicKey, message, signature);
  const pending = knownValid.has(claim) || beingChecked.get(claim);
  if (pending) return pending;
  const { native } = loaded(publicKey);
  const bytes = abytes(fromHexPooled(signature), 2 * BYTES);
  if (!native || !isAcceptableSignature(bytes)) return false;
  const verdict = new Promise<boolean>((resolve) =>
    nodeCrypto?.verify(null, message, native, bytes, (error, valid) => {
      beingChecked.delete(claim);
      if (!error && valid) remember(claim);
      resolve(!error && valid);
    }),
  );
  beingChecked.set(claim, verdict);
  return verdict;
}

function isAcceptableSignature(bytes: Uint8Array): boolean {
  const isFarBelowOrder = (bytes[2 * BYTES - 1] as number) < 0x10;
  return (
    isAcceptablePoint(bytes) && (isFarBelowOrder || bytesToNumberLE(bytes.subarray(BYTES)) < ed25519.Point.Fn.ORDER)
  );
}

function loaded(publicKey: Hex) {
  const found = loadedKeys.get(publicKey) ?? load(publicKey);
  if (loadedKeys.size >= REMEMBERED_KEYS) loadedKeys.clear();
  loadedKeys.set(publicKey, found);
  return found;
}

function load(publicKey: Hex) {
  const key = abytes(fromHex(publicKey), BYTES);
  const isAcceptable = isAcceptablePoint(key);
  return { key, isAcceptable, native: isAcceptable && nodeCrypto?.createPublicKey({ format: 'jwk', key: jwkOf(key) }) };
}

/** Judges the first 32 bytes. The only points whose sign can be encoded wrongly are of small order, so y says all. */
function isAcceptablePoint(encoded: Uint8Array): boolean {
  if (!DOUBTFUL_SECOND_BYTES.includes(encoded[1] as number)) return true;
  const y = bytesToNumberLE(encoded.subarray(0, BYTES)) & Y_MASK;
  return y < ed25519.Point.Fp.ORDER && !SMALL_ORDER_YS.includes(y);
}

function jwkOf(publicKey: Uint8Array) {
  return { kty: 'OKP', crv: 'Ed25519', x: base64urlnopad.encode(publicKey) };
}

function claimOf(publicKey: Hex, message: Uint8Array, signature: Hex): string {
  return `${publicKey} ${toHex(message)} ${signature}`;
}

function remember(claim: string): void {
  if (knownValid.size >= REMEMBERED_SIGNATURES) knownValid.clear();
  knownValid.add(claim);
}
