import { decode, struct } from '../codec/layout.ts';
import { hashOf } from '../crypto/hash.ts';
import { checkQuorum, Signatures } from '../crypto/quorum.ts';
import { holds, NoAnswerError } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import { BlockHeader, epochOfView, Vote } from '../ledger/handover.ts';
import { requirePresent } from './answer.ts';
import { isWorthRetrying, type Link, proofIn, unprovable } from './link.ts';

/** Wide enough for a clock that is somewhat off. What the reader has seen saved is guarded by the floor instead. */
export const MAX_SEAL_AGE_MILLIS = 30_000;

export const Finalization = struct({ vote: Vote, orderers: Signatures });

/**
 * Keeps the latest time that the orderers have finalized. A seal of the first epoch has no header, so its executors' keys
 * alone could give it any date, long after they had retired. A member's voucher has no date at all.
 */
export class OrderersTime {
  #provenMillis = 0;

  constructor(
    private readonly link: Link,
    private readonly genesis: Genesis,
    private readonly now: () => number,
  ) {}

  /** Requires proof that the epoch went on until that time, or until lately. Later epochs' seals have their own. */
  async require(claimedMillis: number, deadline: AbortSignal): Promise<void> {
    if (this.genesis.epoch.number === 0) await this.#prove(claimedMillis, deadline);
  }

  /** Requires proof that the newest known epoch went on until lately, and so that its members' keys still count. */
  requireRecent(deadline: AbortSignal): Promise<void> {
    return this.#prove(this.now(), deadline);
  }

  async #prove(claimedMillis: number, deadline: AbortSignal): Promise<void> {
    const { epoch } = this.genesis;
    const neededMillis = Math.min(claimedMillis, this.now() - MAX_SEAL_AGE_MILLIS);
    if (this.#provenMillis >= neededMillis) return;
    // A later header than is needed serves the next answers too.
    const since = Math.ceil(Math.min(claimedMillis, neededMillis + MAX_SEAL_AGE_MILLIS / 2));
    const { status, reply } = await this.link.exchange({ path: `/v1/tip?since=${since}&wait=5` }, deadline);
    const [headerBytes, votes] = [proofIn(reply, 'header'), proofIn(reply, 'finalization')];
    if (headerBytes === undefined || votes === undefined) {
      // The status is not passed on, since a 404 would say that a key is unused.
      const reason = `it replied ${status} at /v1/tip, which gateways have from release 0.4.0`;
      throw isWorthRetrying({ status }) ? new NoAnswerError(reason) : unprovable(reason);
    }
    const header = decode(BlockHeader, headerBytes);
    const { vote, orderers } = decode(Finalization, votes);
    requirePresent(this.genesis.epochAt(epochOfView(vote.view)) !== epoch || this.genesis.epoch !== epoch);
    holds(vote.choice === 'finalize' && vote.block === hashOf('blockHeader', BlockHeader, header), 'not-finalized');
    checkQuorum(epoch.ordering, epoch.bytesToSign('vote', Vote, vote), orderers);
    this.#provenMillis = Math.max(this.#provenMillis, header.timeMillis);
    if (this.#provenMillis < neededMillis) throw new NoAnswerError('no orderers vouch for the time of its proof');
  }
}
