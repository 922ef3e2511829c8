package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.CommandDeadline;
import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.state.OutcomeProof;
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
        if (isUnpaid(refusal) || unlike.filter(this::usedId).isPresent()) {
            return true;
        }
        boolean hasClosed = refusal.key().id().closesMillis(session.epoch().timing()) < System.currentTimeMillis();
        return hasClosed && isUnpaid(fateOfId(refusal.key()));
    }

    /** Returns, once the window has closed, the answer of whichever transaction used this one's id, or an expiry if none did. */
    Answer fateOfId(TransactionKey key) {
        // No body has this hash, so it is refused with the receipt of its rival.
        Answer answer = session.outcome(new TransactionKey(key.origin(), key.id(), Hash.ZERO), deadline.remaining());
        return answer instanceof Answer.Saved displaced
                ? Answer.Saved.of(displaced.receipt().key(), OutcomeProof.own(displaced.receipt()))
                : answer;
    }

    private boolean usedId(TransactionKey key) {
        return session.outcome(key, deadline.remaining()) instanceof Answer.Saved saved
                && saved.outcome().usesId();
    }

    private static boolean isUnpaid(Answer answer) {
        return answer instanceof Answer.Expired
                || (answer instanceof Answer.Refused refused
                        && refused.outcome().usesId());
    }
}
