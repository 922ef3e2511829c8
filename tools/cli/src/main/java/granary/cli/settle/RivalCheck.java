package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.CommandDeadline;
import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/** Asks the ledger what became of an id, since a refusal such as a conflict or a wrong key is about only one transaction under it. */
record RivalCheck(ClientSession session, CommandDeadline deadline) {
    static final String DOUBT =
            "another transaction under its id may have done the same, or may yet. Find out before you use a new id";

    /**
     * Whether it is proven that no transaction under the id has done what the refused one asked, or ever will.
     *
     * @param unlike a transaction under that id which is known to ask for something else
     */
    boolean noneDidTheSame(Answer.Refused refusal, Optional<TransactionKey> unlike) {
        if (usedIdInVain(refusal) || unlike.filter(this::usedId).isPresent()) {
            return true;
        }
        TransactionKey key = refusal.key();
        if (key.id().closesMillis(session.epoch().timing()) >= System.currentTimeMillis()) {
            return false;
        }
        // No body has this hash. So once the window has closed, it gets the receipt of whatever used the id.
        Answer ofId = session.outcome(new TransactionKey(key.origin(), key.id(), Hash.ZERO), deadline.remaining());
        return ofId instanceof Answer.Expired || (ofId instanceof Answer.Refused displaced && usedIdInVain(displaced));
    }

    private boolean usedId(TransactionKey key) {
        return session.outcome(key, deadline.remaining()) instanceof Answer.Saved saved
                && saved.outcome().usesId();
    }

    private static boolean usedIdInVain(Answer.Refused refusal) {
        Outcome ofReceipt = refusal.receipt().outcome();
        return ofReceipt.usesId() && ofReceipt != Outcome.SETTLED;
    }
}
