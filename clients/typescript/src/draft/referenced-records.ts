import { wellFormed } from '../errors.ts';
import { type AssetId, memberOfAsset } from '../ledger/asset.ts';
import type { Epoch } from '../ledger/epoch.ts';
import { type HoldId, holdId, type Operation } from '../ledger/operation.ts';
import type { Account, Asset, Hold } from '../ledger/records.ts';
import type { Body } from '../ledger/transaction.ts';
import type { ProofBundle } from './proof-bundle.ts';

type Terms = Hold['terms'];
type KnownAccount = Pick<Account, 'member' | 'asset' | 'status' | 'keys'>;
type KnownAsset = Pick<Asset, 'goods' | 'issuer' | 'powers' | 'consents'>;

/**
 * The accounts, assets and holds that a body names: those in a proof bundle, and those that its operations make. The second
 * kind need no proof, because making what exists already has the whole transaction refused.
 */
export class ReferencedRecords {
  /** The epoch of the proofs. */
  readonly epoch: Epoch;
  /** The assets that it names and does not define. */
  readonly provenAssets = new Map<AssetId, Asset>();
  /** The issuers that must sign for an account that it opens. */
  readonly consentingIssuers = new Set<bigint>();
  readonly #proofBundle: ProofBundle;
  readonly #opened = new Map<bigint, KnownAccount>();
  readonly #defined = new Map<AssetId, KnownAsset>();
  readonly #placed = new Map<HoldId, Terms>();

  /** Looks up all that the body names, and refuses one that could not settle whatever the balances. */
  constructor(body: Body, proofBundle: ProofBundle) {
    this.epoch = proofBundle.epoch;
    this.#proofBundle = proofBundle;
    body.operations.forEach((operation, step) => {
      this.#admit(operation);
      if (operation.type === 'place-hold') this.#placed.set(holdId(body, step), operation);
    });
  }

  account(number: bigint): KnownAccount {
    return this.#opened.get(number) ?? this.#proofBundle.account(number);
  }

  isOpenedHere(number: bigint): boolean {
    return this.#opened.has(number);
  }

  asset(id: AssetId): KnownAsset {
    const defined = this.#defined.get(id);
    if (defined !== undefined) return defined;
    const proven = this.#proofBundle.asset(id);
    this.provenAssets.set(id, proven);
    return proven;
  }

  scale(id: AssetId): number {
    return this.asset(id).goods.scale;
  }

  terms(id: HoldId): Terms {
    return this.#placed.get(id) ?? this.#proofBundle.hold(id).terms;
  }

  /** A clearing's hold may have no proof. */
  termsAtHand(id: HoldId): Terms | undefined {
    return this.#placed.get(id) ?? this.#proofBundle.holdAtHand(id)?.terms;
  }

  #admit(operation: Operation): unknown {
    wellFormed(!('amount' in operation) || operation.amount > 0n, 'an amount must be above 0');
    switch (operation.type) {
      case 'transfer':
      case 'return':
        return this.#requirePayment(operation);
      case 'issue':
        return this.#requireIssued(operation.asset, operation.to);
      case 'redeem':
        return this.#requireIssued(operation.asset, operation.from);
      case 'define-asset':
        return this.#define(operation);
      case 'open-account':
        return this.#open(operation);
      case 'set-status':
      case 'rekey':
        return this.scale(this.account(operation.account).asset);
      case 'place-hold':
        return this.#requireTerms(operation);
      case 'post-hold':
      case 'release-hold':
        return this.#requireTerms(this.terms(operation.hold));
      case 'clear':
        return this.#requireBalanced(operation);
      case 'set-restricted':
        return this.#changeConsents(operation.asset, { restricted: operation.restricted });
      case 'set-member-consent':
        return this.#setMemberConsent(operation);
      case 'set-account-consent':
      case 'set-issuer-freeze':
        this.#requirePower(operation.asset, operation.type === 'set-issuer-freeze' ? 'freeze' : 'consent');
        return this.#requireIssued(operation.asset, operation.account);
    }
  }

  /** The positions' accounts need no proof, since none of them signs, and the ledger refuses any of another asset. */
  #requireBalanced({ house, positions }: Extract<Operation, { type: 'clear' }>): void {
    this.scale(this.account(house).asset);
    wellFormed(positions.reduce((sum, { amount }) => sum + amount, 0n) === 0n, 'the positions must add up to zero');
    for (const { account, amount, hold } of positions) {
      wellFormed(amount > 0n || hold !== undefined, `account ${account} is not paid, so its position needs a hold`);
    }
  }

  #requireHolds(number: bigint, asset: AssetId): void {
    const held = this.account(number).asset;
    wellFormed(held === asset, `account ${number} holds ${held}, not ${asset}`);
  }

  #requirePayment({ from, to }: { from: bigint; to: bigint }): void {
    wellFormed(from !== to, `account ${from} cannot pay itself`);
    const { asset } = this.account(from);
    this.scale(asset);
    this.#requireHolds(to, asset);
  }

  #requireIssued(id: AssetId, holder: bigint): void {
    this.account(this.asset(id).issuer);
    this.#requireHolds(holder, id);
  }

  #requireTerms(terms: Terms): void {
    this.#requirePayment(terms);
    this.account(terms.poster);
    this.account(terms.releaser);
  }

  #define({ asset, goods, issuer, powers = [] }: Extract<Operation, { type: 'define-asset' }>): void {
    const member = memberOfAsset(asset);
    wellFormed(this.account(issuer).member === member, `the issuer of ${asset} must be an account of its member`);
    wellFormed(!this.#defined.has(asset), `${asset} is defined twice`);
    this.#defined.set(asset, {
      goods,
      issuer,
      powers,
      consents: { restricted: powers.includes('consent'), members: [] },
    });
  }

  #open({ account, asset, keys }: Extract<Operation, { type: 'open-account' }>): void {
    wellFormed(account >= 0n && account < 2n ** 53n, "a new account's number is at least 0, and below 2^53");
    wellFormed(!this.#opened.has(account), `account ${account} is opened twice`);
    const { issuer, consents } = this.asset(asset);
    const member = this.epoch.numbering.openerOf(account);
    this.#opened.set(account, { member, asset, status: 'open', keys });
    if (
      consents.restricted &&
      member !== memberOfAsset(asset) &&
      consents.members.every((named) => named.member !== member)
    ) {
      this.account(issuer);
      this.consentingIssuers.add(issuer);
    }
  }

  #setMemberConsent({ asset, member, consent }: Extract<Operation, { type: 'set-member-consent' }>): void {
    wellFormed(member < this.epoch.members.length, `there is no member ${member}`);
    wellFormed(member !== memberOfAsset(asset), `member ${member} needs no consent to hold its own asset`);
    const others = this.asset(asset).consents.members.filter((named) => named.member !== member);
    this.#changeConsents(asset, { members: consent === 'unset' ? others : [...others, { member, consent }] });
  }

  #requirePower(id: AssetId, power: Asset['powers'][number]): void {
    wellFormed(this.asset(id).powers.includes(power), `the issuer of ${id} lacks the power '${power}'`);
  }

  #changeConsents(id: AssetId, change: Partial<Asset['consents']>): void {
    this.#requirePower(id, 'consent');
    const asset = this.asset(id);
    this.account(asset.issuer);
    this.#defined.set(id, { ...asset, consents: { ...asset.consents, ...change } });
  }
}
