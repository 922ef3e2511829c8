/**
 * JSON files that carry a proof. Only the field `proof` is believed, once it is verified. The others are for people:
 * they are written again from the proof, and must come out the same, so none can mislead.
 */
import { isObject, type Json, type JsonObject, parseJson, printJson, textIn, textsIn } from '../codec/json.ts';
import { safeText } from '../draft/safe-text.ts';
import { holds, isVerdict, ProofError, wellFormed } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { epochOf, isHistoric, type Seal, type Trail } from '../proof/seal.ts';

/**
 * The verdict on a file. `passed` tells, in words for people, which checks held before the end or the failure. A
 * `historic` file rests on keys that have retired. They could have forged it, though with no date after their epoch.
 * A file that `lacksHandover` could not be checked, and may be true or false.
 */
export type FileVerdict<T> =
  | { readonly genuine: true; readonly value: T; readonly historic?: true; readonly passed: readonly string[] }
  | {
      readonly genuine: false;
      readonly reason: string;
      readonly lacksHandover?: true;
      readonly passed: readonly string[];
    };

interface Finding<T> {
  readonly value: T;
  readonly genesis: Genesis;
  readonly seals: readonly Seal[];
}

export function find<T>(check: (trail: Trail) => Finding<T>): FileVerdict<T> {
  const passed: string[] = [];
  try {
    const { value, genesis, seals } = check((words) => passed.push(words));
    return { genuine: true, value, ...(isHistoric(genesis, seals) && { historic: true }), passed };
  } catch (error) {
    if (!isVerdict(error)) throw error;
    const lacksHandover = error instanceof ProofError && error.fault === 'unknown-epoch';
    return { genuine: false, reason: safeText(error.message), ...(lacksHandover && { lacksHandover }), passed };
  }
}

export function openFile(genesis: Genesis, format: string, text: string): JsonObject {
  const shown = parseJson(text);
  wellFormed(textIn(shown, 'format') === format, `the format is not ${format}`);
  wellFormed(textIn(shown, 'network') === genesis.network, 'it names another network');
  return shown;
}

/** Returns the genesis with the handovers that a proof carries. The reader's own object is left as it is. */
export function withCarried(genesis: Genesis, proof: JsonObject): Genesis {
  return proof.handovers === undefined ? genesis : genesis.withHandovers(textsIn(proof, 'handovers'));
}

/** The field with the handovers that lead to these seals. A proof of the first epoch has none. */
export function handoversFor(genesis: Genesis, seals: readonly Seal[]): { handovers?: string[] } {
  const handovers = genesis.handovers.slice(0, Math.max(0, ...seals.map(epochOf)));
  return handovers.length === 0 ? {} : { handovers };
}

export function checkShown(shown: Json | undefined, proven: Json | undefined, field = ''): void {
  holds(shown !== undefined, 'misreported', `"${field}" is missing`);
  holds(proven !== undefined, 'misreported', `"${field}" is not something that the proof shows`);
  if (Array.isArray(shown) && Array.isArray(proven)) {
    for (let at = 0; at < Math.max(shown.length, proven.length); at++) {
      checkShown(shown[at], proven[at], `${field}[${at}]`);
    }
  } else if (isObject(shown) && isObject(proven)) {
    const [mine, theirs] = [new Map(Object.entries(proven)), new Map(Object.entries(shown))];
    for (const name of new Set([...mine.keys(), ...theirs.keys()])) {
      // Handovers have been verified, and the reader's own may have other signers.
      if (field === 'proof' && name === 'handovers') continue;
      checkShown(theirs.get(name), mine.get(name), field === '' ? name : `${field}.${name}`);
    }
  } else if (shown !== proven) {
    holds(false, 'misreported', `"${field}" is ${printJson(shown)}, but the proof shows ${printJson(proven)}`);
  }
}
