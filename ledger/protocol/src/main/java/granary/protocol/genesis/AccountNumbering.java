package granary.protocol.genesis;

/**
 * Says which account numbers each member may open. The founders take turns at all numbers. A later member takes one block of them
 * from the founders when it is admitted. An account that was opened there earlier keeps its member, which its record names.
 */
public record AccountNumbering(int founders, int members) {
    /** Below this, an account's member follows from its number and genesis alone. */
    public static final long FIRST_BLOCK = 1L << 52;

    private static final int BLOCK_BITS = 44;

    /** The member that alone may open an account with this number. */
    public int openerOf(long account) {
        return isInLaterBlock(account)
                ? (int) ((account - FIRST_BLOCK) >> BLOCK_BITS)
                : Math.floorMod(account, founders);
    }

    /** The ledger's number for the account that the member itself numbers so, counting from 0. */
    public long numberOf(int member, long serial) {
        return (member < founders ? member : blockOf(member)) + serial * stepOf(member);
    }

    /** How far apart the member's numbers lie. */
    public int stepOf(int member) {
        return member < founders ? founders : 1;
    }

    /** The member's lowest number above this one. */
    public long nextAfter(int member, long account) {
        if (member >= founders) {
            return Math.max(account + 1, blockOf(member));
        }
        long next = account + 1 + Math.floorMod(member - account - 1, founders);
        return isInLaterBlock(next) ? nextAfter(member, blockOf(members) - 1) : next;
    }

    private boolean isInLaterBlock(long account) {
        return account >= blockOf(founders) && account < blockOf(members);
    }

    private static long blockOf(int member) {
        return FIRST_BLOCK + ((long) member << BLOCK_BITS);
    }
}
