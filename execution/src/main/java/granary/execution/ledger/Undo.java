package granary.execution.ledger;

import granary.protocol.codec.Bytes;

/**
 * What one block overwrote: the earlier states of the accounts that it changed, and the earlier root of every page.
 * Both are empty if it changed nothing.
 */
public record Undo(AccountStates states, Bytes pageRoots) {
    static final Undo NOTHING = new Undo(new AccountStates(Bytes.EMPTY), Bytes.EMPTY);

    public int bytes() {
        return states.packed().length() + pageRoots.length();
    }
}
