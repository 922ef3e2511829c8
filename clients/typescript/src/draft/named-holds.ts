/** Finds the holds that a body pays out or ends. */
import { wellFormed } from '../errors.ts';
import type { HoldId, Operation } from '../ledger/operation.ts';
import type { Body } from '../ledger/transaction.ts';

/** Those that its clearings end, apart from any that it places itself. */
export function holdsClearedBy(body: Body): HoldId[] {
  const holds = body.operations.filter(({ type }) => type === 'clear').flatMap(holdsIn);
  return [...new Set(holds.filter((hold) => !isNamedAfter(hold, body)))];
}

/**
 * A hold is named after the body that places it. So a name with an id of the series means the draft's own hold in one
 * body, and in all the others whatever hold another transaction has placed under that id.
 */
export function requireNoHoldOfSeries(bodies: readonly Body[]): void {
  const holds = bodies[0]?.operations.flatMap(holdsIn) ?? [];
  wellFormed(
    !holds.some((hold) => bodies.some((body) => isNamedAfter(hold, body))),
    'a draft with a deadline cannot name a hold that it places itself',
  );
}

function isNamedAfter(hold: HoldId, { origin, id }: Body): boolean {
  return hold.startsWith(`${origin}.${id}.`);
}

function holdsIn(operation: Operation): HoldId[] {
  if (operation.type === 'clear') return operation.positions.flatMap(({ hold }) => hold ?? []);
  return 'hold' in operation ? [operation.hold] : [];
}
