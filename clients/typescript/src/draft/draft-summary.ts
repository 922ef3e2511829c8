import type { Hex } from '../codec/bytes.ts';
import { instant } from '../codec/instant.ts';
import { memberOfAsset } from '../ledger/asset.ts';
import { windowOf } from '../ledger/id.ts';
import { nameOfTicket } from '../ledger/ticket.ts';
import { isHistoric } from '../proof/seal.ts';
import { DAY_MILLIS } from './body-series.ts';
import type { Draft } from './draft.ts';
import { goodsInWords, memberName, sentenceOf } from './operation-descriptions.ts';
import { type Party, partiesOf } from './parties.ts';
import { safeMemo, safeText } from './safe-text.ts';

/** All that a draft would do. It comes from the body and the proofs alone, and is plain text: escape it for HTML. */
export interface DraftSummary {
  /** What every party's statement will show. */
  readonly reference: string;
  /** The drafter's own words, which change nothing. */
  readonly memo: string;
  readonly operations: readonly string[];
  /** Anybody may call an asset USD, so each is shown with the member that stands behind it. */
  readonly assets: readonly string[];
  readonly signers: readonly string[];
  readonly window: string;
  readonly cautions: readonly string[];
  /** All of the above, laid out for a terminal. */
  readonly text: string;
}

/** @param yours the reader's public keys, if it has any */
export function plainWords(draft: Draft, yours: readonly Hex[] = []): DraftSummary {
  const { body, referenced } = draft;
  const parties = partiesOf(body, referenced);

  const words = {
    reference: safeText(body.reference),
    memo: safeMemo(body.memo),
    operations: body.operations.map((operation) => sentenceOf(operation, referenced)),
    assets: [...referenced.provenAssets.values()].map(
      ({ id, goods }) => `${id} is ${goodsInWords(goods)}, issued by ${memberName(memberOfAsset(id), referenced)}.`,
    ),
    signers: body.signers.map((key) => {
      const state = draft.missing.includes(key) ? 'waiting:' : 'signed: ';
      const names = parties.filter((party) => party.keys.keys.includes(key)).map((party) => party.name);
      return `${state} key ${key.slice(0, 16)} for ${names.join(' and ') || 'nobody'}${yours.includes(key) ? ' (yours)' : ''}`;
    }),
    window: windowInWords(draft),
    cautions: cautionsOn(draft, parties),
  };
  return { ...words, text: layOut(headingOf(draft), words) };
}

function headingOf({ body, origin }: Draft): string {
  return body.ticket
    ? `Draft ${body.id} of ${origin.name}. It may run under another id, so ask for its outcome with this file.\n` +
        `Its ticket is ${nameOfTicket(body.ticket)}. Any other draft can settle as well as this one, even if it has the same id and terms.`
    : `Transaction ${body.id} of ${origin.name}`;
}

function windowInWords({ body, proofBundle, closesMillis }: Draft): string {
  const { opensMillis } = windowOf(body.id, proofBundle.genesis.timing);
  if (body.ticket === undefined) {
    return `It can run from ${instant(opensMillis)} to ${instant(closesMillis)}, and at no other time.`;
  }
  const time = (millis: number) => instant(millis).replace(/^(.*)T(.{8}).*$/, '$2 UTC on $1');
  // Version 3 takes no call-off until a day before the deadline. No ledger goes back to an earlier version or time than its proofs show.
  const earliestMillis = closesMillis - DAY_MILLIS;
  const callingOff =
    proofBundle.epoch.version >= 4 || earliestMillis <= (proofBundle.oldestMillis ?? 0)
      ? 'Until it settles, any party that signs it can call it off.'
      : `From ${time(earliestMillis)} until it settles, any party that signs it can call it off. BEFORE THEN NOBODY CAN, until the ledger runs version 4 of the protocol.`;
  return (
    `Its deadline is ${time(closesMillis)}. Once all have signed, whoever has this file can settle it, once, at any moment ` +
    `from ${time(opensMillis)} until then. ${callingOff}`
  );
}

/** Whose keys are whose is the one thing here that an old proof can get wrong. */
function cautionsOn({ body, proofBundle, lacksProofsOfHolds }: Draft, parties: readonly Party[]): string[] {
  const cautions = [
    ...(lacksProofsOfHolds
      ? ['WARNING: it ends a hold without proving how much that holds, so it cannot be signed.']
      : []),
    ...body.signers
      .filter((key) => body.ticket !== undefined && !parties.some(({ keys }) => keys.keys.includes(key)))
      .map(
        (key) =>
          `WARNING: the key ${key.slice(0, 16)} is no party's by its proofs, so whoever signs with it may be unable to call this off.`,
      ),
    ...parties
      .filter(({ keys }) => keys.keys.filter((key) => body.signers.includes(key)).length < keys.threshold)
      .map(({ name }) => `WARNING: by its proofs, these keys cannot sign for ${name}. If it is yours now, they can.`),
  ];
  if (proofBundle.oldestMillis !== undefined) {
    const proven = instant(proofBundle.oldestMillis);
    cautions.push(`Keys are as proven at ${proven} or later. Yours signs for every account above that it controls.`);
  }
  if (isHistoric(proofBundle.genesis, proofBundle.seals)) {
    cautions.push(
      'WARNING: its proofs are of an epoch that has ended, whose keys could have forged them. If in doubt, have it drafted again.',
    );
  }
  return cautions;
}

/** The drafter's words come first and are fenced in, so that they can neither scroll the rest away nor pass for it. */
function layOut(heading: string, words: Omit<DraftSummary, 'text'>): string {
  const section = (title: string, items: readonly string[]) =>
    items.length === 0 ? [] : ['', title, ...items.map((item) => `  ${item}`)];
  const fenced = (text: string) => (text.match(/.{1,64}/gu) ?? []).map((line) => `| ${line}`);
  const steps = words.operations.map((sentence, step) => `${step + 1}. ${sentence}`);
  return [
    heading,
    ...section("Its reference, which every party's statement will show:", fenced(words.reference)),
    ...section("Its drafter's memo, which changes nothing:", fenced(words.memo)),
    ...section(steps.length === 1 ? 'It does this:' : 'It does all of this, or none of it:', steps),
    ...section('Where:', words.assets),
    ...section('Signatures:', words.signers),
    '',
    words.window,
    ...words.cautions,
  ].join('\n');
}
