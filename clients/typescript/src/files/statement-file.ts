import { fromHex, toHex } from '../codec/bytes.ts';
import { instant } from '../codec/instant.ts';
import { type JsonObject, objectIn, printJson, textIn } from '../codec/json.ts';
import { decode, encode, type Layout, rest } from '../codec/layout.ts';
import { holds, wellFormed } from '../errors.ts';
import { formatAmount } from '../ledger/asset.ts';
import { Entry, linkOf } from '../ledger/entry.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { Handover } from '../ledger/handover.ts';
import { checkStatement, type Position, type Statement, StatementProof, sealsOf } from '../proof/statement.ts';
import { isStatementCsv } from './file-kind.ts';
import { checkShown, type FileVerdict, find, handoversFor, openFile, withCarried } from './proof-file.ts';

const FORMAT = 'granary-statement-1';
const CSV_HEADER =
  'row,account,asset,time,sequence,kind,counterparty,amount,held_amount,balance,held,height,position,origin,id,body_hash,step,reference,proof';
const COLUMNS = CSV_HEADER.split(',');
/** The handovers lie back to back, in rows that hold nothing else, so that no cell outgrows a spreadsheet. */
const HANDOVER_ROW = `handover${','.repeat(COLUMNS.length - 1)}0x`;

/** What a statement file proves, and the height of the seal under which it does. */
export type StatementFile = Statement & { readonly height: number };

/** Checks the text of a statement file, JSON or CSV, as `granary verify` does, with no network. */
export function verifyStatementFile(known: Genesis, text: string): FileVerdict<StatementFile> {
  return find((trail) => {
    const lines = isStatementCsv(text) ? linesOf(text).filter((line) => !line.startsWith(HANDOVER_ROW)) : undefined;
    const shown = lines ?? openFile(known, FORMAT, text);
    const genesis = Array.isArray(shown)
      ? known.withHandovers(handoversInCsv(text))
      : withCarried(known, objectIn(shown, 'proof'));
    const proof = Array.isArray(shown) ? proofInCsv(shown) : proofInJson(shown);
    const statement = checkStatement(genesis, proof, trail);
    if (Array.isArray(shown)) checkCsv(shown, csvLines(statement, proof));
    else checkShown(shown, jsonFields(genesis, statement, proof));
    trail('every field of the file says what the proof shows');
    return { value: { ...statement, height: proof.account.seal.attestation.height }, genesis, seals: sealsOf(proof) };
  });
}

/** The text of a statement file, which `granary verify` and the console can check. */
export function writeStatementFile(genesis: Genesis, proof: Uint8Array, format: 'json' | 'csv'): string {
  const decoded = decode(StatementProof, proof);
  const statement = checkStatement(genesis, decoded);
  return format === 'csv'
    ? `${[...csvLines(statement, decoded), ...handoverRows(genesis, decoded)].join('\r\n')}\r\n`
    : `${printJson(jsonFields(genesis, statement, decoded))}\n`;
}

function linesOf(text: string): string[] {
  return text.trim().split(/\r\n|\r|\n/);
}

function handoverRows(genesis: Genesis, proof: StatementProof): string[] {
  const cells = handoversFor(genesis, sealsOf(proof))
    .handovers?.join('')
    .match(/.{1,32000}/g);
  return (cells ?? []).map((digits) => HANDOVER_ROW + digits);
}

function handoversInCsv(text: string): string[] {
  const cells = linesOf(text).flatMap((line) => (line.startsWith(HANDOVER_ROW) ? line.slice(HANDOVER_ROW.length) : []));
  return decode(rest(Handover), fromHex(cells.join(''))).map((handover) => toHex(encode(Handover, handover)));
}

function proofInJson(file: JsonObject): StatementProof {
  return decode(StatementProof, fromHex(textIn(objectIn(file, 'proof'), 'statement')));
}

function jsonFields(genesis: Genesis, statement: Statement, proof: StatementProof): JsonObject {
  const { account, scale } = statement;
  return {
    format: FORMAT,
    network: genesis.network,
    account: account.number,
    member: BigInt(account.member),
    asset: account.asset,
    scale: BigInt(scale),
    from: instant(statement.fromMillis),
    to: instant(statement.toMillis),
    sealed_height: BigInt(proof.account.seal.attestation.height),
    opening: positionFields(statement.opening, scale),
    closing: positionFields(statement.closing, scale),
    entries: statement.entries.map((entry) => entryFields(entry, scale)),
    proof: { statement: toHex(encode(StatementProof, proof)), ...handoversFor(genesis, sealsOf(proof)) },
  };
}

/** The proof is spread down the last column: an entry in each row that has one, and all the rest in the closing row. */
function proofInCsv(lines: readonly string[]): StatementProof {
  const cells = lines
    .slice(1)
    .map((line) => line.slice(line.lastIndexOf(',') + 1))
    .filter((cell) => cell !== '');
  const read = <T>(layout: Layout<T>, cell = '') => {
    wellFormed(cell.startsWith('0x'), 'a proof is missing, or does not begin with 0x');
    return decode(layout, fromHex(cell.slice(2)));
  };
  return { ...read(StatementProof, cells.pop()), chain: cells.map((cell) => read(Entry, cell)) };
}

function csvLines(statement: Statement, proof: StatementProof): string[] {
  const { account, scale, entries } = statement;
  const cell = <T>(layout: Layout<T>, value: T) => `0x${toHex(encode(layout, value))}`;
  const line = (row: string, fields: JsonObject) => {
    const all: JsonObject = { row, account: account.number, asset: account.asset, ...fields };
    return COLUMNS.map((column) => all[column] ?? '').join(',');
  };
  const boundary = (millis: number, position: Position) => ({
    time: instant(millis),
    ...positionFields(position, scale),
  });
  const earlier = proof.chain.length > entries.length ? proof.chain[0] : undefined;
  return [
    CSV_HEADER,
    line('opening', {
      ...boundary(statement.fromMillis, statement.opening),
      proof: earlier ? cell(Entry, earlier) : '',
    }),
    ...entries.map((entry) =>
      line('entry', { ...entryFields(entry, scale), reference: csvCell(entry.reference), proof: cell(Entry, entry) }),
    ),
    line('closing', {
      ...boundary(statement.toMillis, statement.closing),
      proof: cell(StatementProof, { ...proof, chain: [] }),
    }),
  ];
}

/** An apostrophe goes before whatever a spreadsheet could take for a formula. Some start a new cell at a semicolon. */
function csvCell(text: string): string {
  const inert = text.replace(/(^|;)(?=[ "]*[-=+@'－＝＋＠])/g, "$1'");
  return /[,"]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

/** The reference is last but one, so any commas beyond the usual number are its own. */
function cellsOf(line: string): string[] {
  const cells = line.split(',');
  const at = COLUMNS.indexOf('reference');
  return cells.length <= COLUMNS.length
    ? cells
    : [...cells.slice(0, at), cells.slice(at, -1).join(','), ...cells.slice(-1)];
}

function checkCsv(shown: readonly string[], proven: readonly string[]): void {
  const row = (line = '') => Object.fromEntries(cellsOf(line).map((cell, at) => [COLUMNS[at] ?? at + 1, cell]));
  holds(shown.length === proven.length, 'misreported', 'its rows are not those that the proof shows');
  shown.forEach((line, at) => {
    if (line !== proven[at]) checkShown(row(line), row(proven[at]), `line ${at + 1}`);
  });
}

function positionFields({ balance, held }: Position, scale: number): JsonObject {
  return { balance: formatAmount(balance, scale), held: formatAmount(held, scale) };
}

function entryFields(entry: Entry, scale: number): JsonObject {
  return {
    time: instant(entry.timeMillis),
    sequence: BigInt(entry.sequence),
    kind: entry.kind,
    counterparty: entry.counterparty === -1n ? null : entry.counterparty,
    amount: formatAmount(entry.amount, scale),
    held_amount: formatAmount(entry.heldAmount, scale),
    ...positionFields(entry, scale),
    height: BigInt(entry.height),
    position: entry.position === -1 ? null : BigInt(entry.position),
    origin: entry.transaction.origin.toString(),
    id: entry.transaction.id,
    body_hash: entry.transaction.bodyHash,
    step: BigInt(entry.step),
    reference: entry.reference,
    ...linkOf(entry),
  };
}
