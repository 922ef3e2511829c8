package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.ResultFile;
import granary.cli.ending.ThisTry;
import granary.cli.ending.UnfinishedException;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.RememberedFloor;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.CommonOptions;
import granary.client.SeenHeight;
import granary.client.answer.Answer;
import granary.client.file.ReceiptFile;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Submits one signed transaction for a command, and reports its outcome.
 *
 * @param retry what the user must do to learn an outcome that is unknown
 */
record OrderSubmitter(
        CommonOptions common, LedgerAccess ledger, @Nullable Path receiptFile, String retry) {
    /** @param endsRequest whether a refusal of this transaction is also one of the request, which another may have carried out */
    Ending send(
            SignedOrder order, ClientSession session, CommandDeadline deadline, Predicate<Answer.Refused> endsRequest) {
        // The id is printed before the transaction is sent, so that a user who interrupts the command can still learn
        // the outcome.
        common.progress(announcement(order.transaction().key().id()));
        return report(order, session.submit(order.transaction(), deadline.remaining()), session, endsRequest);
    }

    Ending report(SignedOrder order, Answer answer, ClientSession session, Predicate<Answer.Refused> endsRequest) {
        ObjectNode json = fields(answer.key().id(), answer.toString());
        var lines = new ArrayList<>(List.of(answer + ": " + explain(order.transaction(), answer)));
        if (answer instanceof Answer.Saved saved) {
            remember(saved);
            // A conflict that was never ordered has no place, and its receipt is that of the rival.
            (saved.proof().isOwn() ? json : json.putObject("rival"))
                    .put("height", saved.height())
                    .put("position", saved.position());
        }

        if (answer instanceof Answer.Refused refused) {
            RefusalPlace.lookUp(refused.proof(), order.transaction().body().operations(), session, json)
                    .ifPresent(lines::add);
        }
        if (answer instanceof Answer.Settled) {
            order.sentences().forEach(sentence -> lines.add("  " + sentence));
            nameWhatWasMade(order.transaction(), json, lines);
        }
        if (answer instanceof Answer.Saved saved) {
            lines.addAll(whatTheDraftCouldNotSay(saved, order.transaction().body(), session, json));
        }
        String words = String.join("\n", lines);
        if (answer instanceof Answer.Saved saved) {
            ResultFile.write(
                    receiptFile,
                    out -> out.write(new ReceiptFile(order.transaction(), saved.proof()).toJson(session.epoch())),
                    json,
                    words);
        }
        if (answer instanceof Answer.Refused refused && !endsRequest.test(refused)) {
            throw new UnfinishedException(RivalCheck.DOUBT, json, words);
        }
        if (answer instanceof Answer.Invalid invalid) {
            throw new UnfinishedException(invalid.fault().explanation(), json, words);
        }
        common.print(json, words);
        return Ending.of(answer);
    }

    /** A draft with a deadline runs under one of many ids, and a clearing's members need that id for their receipts. */
    static List<String> whatTheDraftCouldNotSay(
            Answer.Saved saved, TransactionBody body, ClientSession session, ObjectNode json) {
        var lines = new ArrayList<String>();
        if (saved instanceof Answer.Settled settled) {
            lines.addAll(UnpaidCreditors.lookUp(settled, body.operations(), session, json));
        }
        if (saved.proof().isOwn() && (body.ticket() != null || TransactionBody.positionsIn(body.operations()) > 0)) {
            lines.add("It ran under the id " + saved.key().id());
        }
        return lines;
    }

    /** Reports an unknown outcome, since an earlier try with the same id may have been sent. */
    Ending unanswered(TransactionId id) {
        ObjectNode json = fields(id, "unknown");
        common.print(
                ThisTry.hasSentNothing() ? json.put("sent", false) : json,
                "unknown: the ledger did not answer in time. To go on, %s%n%s"
                        .formatted(retry, ClientSession.advice(ledger)));
        return Ending.UNKNOWN;
    }

    /** Only the ledger's time counts, so a transaction whose window seems closed is submitted all the same. */
    private String announcement(TransactionId id) {
        Timing timing = ledger.genesis().timing();
        long nowMillis = System.currentTimeMillis();
        if (id.closesMillis(timing) < nowMillis) {
            return "Asking what became of transaction " + id + ", whose window has closed";
        }
        return (id.opensMillis(timing) > nowMillis ? "Waiting for the window of transaction " : "Sending transaction ")
                + id;
    }

    /** The height and the position stay null unless the transaction has a place of its own. */
    static ObjectNode fields(TransactionId id, String outcome) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("id", id.toString())
                .put("outcome", outcome)
                .putNull("height")
                .putNull("position");
    }

    private static void nameWhatWasMade(Transaction transaction, ObjectNode json, List<String> lines) {
        List<Operation> operations = transaction.body().operations();
        for (int step = 0; step < operations.size(); step++) {
            if (operations.get(step) instanceof Operation.OpenAccount opening) {
                json.withArrayProperty("accounts").add(opening.account());
            } else if (operations.get(step) instanceof Operation.PlaceHold) {
                HoldId hold = HoldId.of(transaction.key(), step);
                json.withArrayProperty("holds").add(hold.toString());
                lines.add("The hold is " + hold);
            }
        }
    }

    private String explain(Transaction transaction, Answer answer) {
        return switch (answer) {
            case Answer.Settled settled ->
                "final at height %d, position %d.".formatted(settled.height(), settled.position());
            case Answer.Refused refused
            when !refused.proof().isOwn() ->
                "%s.%nThis one was never ordered, and changed nothing. The other is at height %d, position %d."
                        .formatted(
                                RefusalAdvice.explain(
                                        refused.outcome(), transaction.body().operations()),
                                refused.height(),
                                refused.position());
            case Answer.Refused refused ->
                "%s.%nThis one changed nothing. Final at height %d, position %d."
                        .formatted(
                                RefusalAdvice.explain(
                                        refused.outcome(), transaction.body().operations()),
                                refused.height(),
                                refused.position());
            case Answer.Expired _ ->
                "its window closed before it ran, so it never will. It must be signed anew, with a new id.";
            case Answer.Invalid invalid -> invalid.fault().explanation() + ".";
            case Answer.Unknown _ ->
                "it may have run, or may yet. To find out, %s%n%s".formatted(retry, ClientSession.advice(ledger));
        };
    }

    /** The outcome is final whatever happens to the floor, so a failure here must not look like a failed transaction. */
    private void remember(Answer.Saved saved) {
        try {
            RememberedFloor.of(ledger)
                    .raise(new SeenHeight(saved.receipt().seal().epoch(), saved.height()));
        } catch (SetupException e) {
            common.progress("granary: " + e.getMessage() + ". A later balance may be older than this transaction.");
        }
    }
}
