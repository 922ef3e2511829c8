package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.client.trade.Draft;
import granary.client.trade.DraftOutcome;
import granary.client.trade.DraftSummary;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionKey;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/** Tells the user what has become of a draft. */
record DraftReport(OrderSubmitter submitter, ClientSession session, Draft draft) {
    /** Returns the exit code. A draft that is open has no outcome yet, just as one whose outcome is unknown. */
    int print(DraftOutcome outcome) {
        if (outcome instanceof DraftOutcome.Ran(Answer.Saved answer)
                && draft.missing().isEmpty()) {
            var order = new SignedOrder(
                    draft.transaction(answer.key()),
                    DraftSummary.of(draft, Set.of()).operations());
            return submitter.report(order, answer, session);
        }
        session.rememberOrWarn(session.client().floor(), submitter.common()::progress);
        ObjectNode json = OrderSubmitter.fields(draft.key().id(), outcome.toString());
        Instant deadline = Instant.ofEpochMilli(draft.closesMillis());
        String words = switch (outcome) {
            case DraftOutcome.Ran(Answer.Saved answer) -> {
                json.put("id", answer.key().id().toString())
                        .put("height", answer.height())
                        .put("position", answer.position());
                yield "final at height %d, position %d.%s"
                        .formatted(
                                answer.height(),
                                answer.position(),
                                outcome.isVoid() ? " It changed nothing: " + advice(answer.outcome()) : "");
            }
            case DraftOutcome.CalledOff(TransactionKey by, var _) -> {
                json.put("cancelled_by", Long.toString(by.origin()));
                OptionalInt member = Origins.member(by.origin(), session.epoch());
                yield "%s called it off. It moved nothing, and never will."
                        .formatted(member.isPresent() ? "member " + member.getAsInt() : "account " + by.origin());
            }
            case DraftOutcome.Lapsed _ -> "it had not run by %s. It moved nothing, and never will.".formatted(deadline);
            case DraftOutcome.Open(RecordProof proof, Optional<Outcome> obstacle) -> {
                obstacle.ifPresent(refusal -> json.put("obstacle", refusal.toString()));
                yield "it had not run at height %d, and can still settle until %s.%s"
                        .formatted(
                                proof.seal().height(),
                                deadline,
                                obstacle.map(refusal -> "\nThis try was refused, and one in five minutes may not be: "
                                                + advice(refusal))
                                        .orElse(""));
            }
            case DraftOutcome.Unanswered _ ->
                "it may have run, or may yet. To find out, %s%n%s"
                        .formatted(submitter.retry(), ClientSession.advice(submitter.ledger()));
        };
        submitter.common().print(json, outcome + ": " + words);
        if (outcome.isVoid()) {
            return ExitCode.REFUSED;
        }
        return outcome instanceof DraftOutcome.Ran ? ExitCode.DONE : ExitCode.UNKNOWN;
    }

    private String advice(Outcome refusal) {
        return RefusalAdvice.explain(refusal, draft.body().operations()) + ".";
    }
}
