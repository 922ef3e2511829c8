import { type JsonObject, textsIn } from '../codec/json.ts';
import { NoAnswerError, ProofError } from '../errors.ts';
import type { Genesis } from '../ledger/genesis.ts';
import type { Link, Question, Reply } from './link.ts';

/** This is room for two thousand handovers of the standard network. */
const MAX_BYTES = 64 * 2 ** 20;

/** Asks as the link does. If a proof may be of an epoch that is not known yet, it fetches the handovers and checks again. */
export function askAcrossEpochs<T>(
  link: Link,
  genesis: Genesis,
  question: Question<T>,
  deadline: AbortSignal,
): Promise<T> {
  const believe = async (reply: Reply) => {
    genesis.epoch.requireKnownVersion();
    try {
      return await question.believe(reply, deadline);
    } catch (error) {
      if (!(error instanceof ProofError && (error.fault === 'unknown-epoch' || hasAbsence(reply)))) throw error;
      await fetchHandovers(link, genesis, deadline);
      genesis.epoch.requireKnownVersion();
      return question.believe(reply, deadline);
    }
  };
  return link.ask({ ...question, believe }, deadline);
}

/** An absence names no epoch, so one of a newer epoch looks forged. */
function hasAbsence(reply: Reply): boolean {
  return ((reply.result ?? reply) as Reply).absence !== undefined;
}

export async function fetchHandovers(link: Link, genesis: Genesis, deadline: AbortSignal): Promise<void> {
  // The newest known handover is asked for too, in case its successor follows a rival of it.
  const path = `/v1/handovers?after=${Math.max(0, genesis.epoch.number - 1)}`;
  const { status, reply } = await link.exchange({ path, maxBytes: MAX_BYTES }, deadline);
  if (status >= 500 || status === 429) throw new NoAnswerError('it did not give the handovers', { status });
  genesis.learn(reply.handovers === undefined ? [] : textsIn(reply as JsonObject, 'handovers'));
}
