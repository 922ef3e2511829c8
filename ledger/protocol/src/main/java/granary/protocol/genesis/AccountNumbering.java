package granary.protocol.genesis;

/**
 * Says which account numbers each member may open. The founders take turns at all numbers. A later member takes one block of them
 * from the founders when it is admitted. An account that was opened there earlier keeps its member, which its record names.
 */
public record AccountNumbering(int founders, int members) {
    /** Below this, an account's member follows from its number and genesis alone. */
    public static final long FIRST_BLOCK = 1L << 52;

    /** The commands and the gateway take no higher number. */
    private static final long LAST_IN_JSON = (1L << 53) - 1;

    private static final int BLOCK_BITS = 44;
    private static final long MIDDLE_SERIAL = 1L << (BLOCK_BITS - 1);

    /** The member that alone may open an account with this number. */
    public int openerOf(long account) {
        return isInLaterBlock(account)
                ? (int) ((account - FIRST_BLOCK) >> BLOCK_BITS)
                : Math.floorMod(account, founders);
    }

    /** Whether the number is a founder's only until a later member is admitted, and takes its block. */
    public boolean isKeptForLaterMember(long account) {
        return account >= blockOf(members);
    }

    /** The ledger's number for the account that the member itself numbers so, counting from 0. */
    public long numberOf(int member, long serial) {
        return (member < founders ? member : blockOf(member)) + serial * stepOf(member);
    }

    /** How far apart the member's numbers lie. */
    public int stepOf(int member) {
        return member < founders ? founders : 1;
    }

    /** The member's lowest number above this one. After its last, that is one from the middle of its numbers. */
    public long nextAfter(int member, long account) {
        if (member >= founders) {
            return account >= blockOf(member + 1) - 1
                    ? numberOf(member, MIDDLE_SERIAL)
                    : Math.max(account + 1, blockOf(member));
        }
        long next = account + 1 + Math.floorMod(member - account - 1, founders);
        if (next < 0 || next > LAST_IN_JSON) {
            return numberOf(member, MIDDLE_SERIAL);
        }
        return isInLaterBlock(next) ? nextAfter(member, blockOf(members) - 1) : next;
    }

    private boolean isInLaterBlock(long account) {
        return account >= blockOf(founders) && account < blockOf(members);
    }

    private static long blockOf(int member) {
        return FIRST_BLOCK + ((long) member << BLOCK_BITS);
    }
}
