const FIRST_BLOCK = 2n ** 52n;
const BLOCK = 2n ** 44n;
const MIDDLE_SERIAL = BLOCK / 2n;

/** Which account numbers each member may open. A later member has one block of them, and the founders take turns at the rest. */
export class AccountNumbering {
  constructor(
    readonly founders: number,
    readonly members: number,
  ) {}

  openerOf(account: bigint): number {
    return Number(this.#isInLaterBlock(account) ? (account - FIRST_BLOCK) / BLOCK : account % BigInt(this.founders));
  }

  /** Whether the number is a founder's only until a later member is admitted, and takes its block. */
  isKeptForLaterMember(account: bigint): boolean {
    return account >= blockOf(this.members);
  }

  /** The member's lowest number above this one. After its last, that is one from the middle of its numbers. */
  nextAfter(member: number, account: bigint): bigint {
    const [lowest, founders] = [account + 1n, BigInt(this.founders)];
    if (member >= this.founders && lowest >= blockOf(member + 1)) return blockOf(member) + MIDDLE_SERIAL;
    if (member >= this.founders) return lowest > blockOf(member) ? lowest : blockOf(member);
    const next = lowest + ((BigInt(member) + founders - (lowest % founders)) % founders);
    if (next >= 2n ** 53n) return BigInt(member) + MIDDLE_SERIAL * founders;
    return this.#isInLaterBlock(next) ? this.nextAfter(member, blockOf(this.members) - 1n) : next;
  }

  #isInLaterBlock(account: bigint): boolean {
    return account >= blockOf(this.founders) && account < blockOf(this.members);
  }
}

function blockOf(member: number): bigint {
  return FIRST_BLOCK + BigInt(member) * BLOCK;
}
