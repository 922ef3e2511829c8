import type { Hex } from '../codec/bytes.ts';
import { checked, list, signature, struct, u16, type ValueOf } from '../codec/layout.ts';
import { holds } from '../errors.ts';
import { verifySignature } from './ed25519.ts';

export interface Committee {
  readonly keys: readonly Hex[];
  /** How many signatures make a finalization, a seal, or the proof of an expiry. */
  readonly quorum: number;
}

export const Signatures = checked(
  list(u16, struct({ signer: u16, signature })),
  (entries) => entries.length <= 255 && entries.every(({ signer }, at) => signer > (entries[at - 1]?.signer ?? -1)),
  'signers must be distinct and in rising order',
);
export type Signatures = ValueOf<typeof Signatures>;

/** Every signature must be valid, also those beyond the quorum, so that a proof never wrongs a signer. */
export function checkQuorum(committee: Committee, message: Uint8Array, signatures: Signatures): void {
  holds(signatures.length >= committee.quorum, 'too-few-signatures');
  for (const entry of signatures) {
    const key = committee.keys[entry.signer];
    holds(key !== undefined, 'unknown-signer');
    holds(verifySignature(key, message, entry.signature), 'bad-signature');
  }
}
