package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.UnfinishedException;
import granary.cli.folder.ClientSession;
import granary.cli.terminal.CommandDeadline;
import granary.client.answer.Answer;
import granary.client.trade.Draft;
import granary.client.trade.DraftOutcome;
import granary.client.trade.DraftSummary;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** Tells the user what has become of a draft. */
record DraftReport(
        OrderSubmitter submitter,
        ClientSession session,
        Draft draft,
        List<String> sentences,
        CommandDeadline timeLimit) {
    /** A draft may have settled before the ledger forgot its hold, so its outcome is still told, but with no words. */
    static List<String> confirmedSentences(Draft draft, ProofBundle present) {
        try {
            return DraftSummary.of(draft.confirmedBy(present), Set.of()).operations();
        } catch (TradeException e) {
            if (e.reason() != TradeException.Reason.UNKNOWN_HOLD) {
                throw e;
            }
            return List.of();
        }
    }

    /** A draft that is open has no outcome yet, just as one whose outcome is unknown. */
    Ending print(DraftOutcome outcome) {
        // A ticket lets only one transaction do what the draft asks. Without one, a rival under its id may have.
        Predicate<Answer.Refused> isFinal = refusal ->
                draft.hasDeadline() || new RivalCheck(session, timeLimit).noneDidTheSame(refusal, Optional.empty());
        if (outcome instanceof DraftOutcome.Ran(Answer.Saved answer)
                && draft.missing().isEmpty()) {
            var order = new SignedOrder(draft.transaction(answer.key()), sentences);
            return submitter.report(order, answer, session, isFinal);
        }
        session.rememberOrWarn(session.client().floor(), submitter.common()::progress);
        ObjectNode json = OrderSubmitter.fields(draft.key().id(), outcome.toString());
        Instant deadline = Instant.ofEpochMilli(draft.closesMillis());
        String words = switch (outcome) {
            case DraftOutcome.Ran(Answer.Saved answer) -> {
                json.put("id", answer.key().id().toString())
                        .put("height", answer.height())
                        .put("position", answer.position());
                var lines = new ArrayList<String>();
                RefusalPlace.lookUp(answer.proof(), draft.body().operations(), session, json)
                        .ifPresent(lines::add);
                lines.addAll(OrderSubmitter.whatTheDraftCouldNotSay(answer, draft.body(), session, json));
                yield "final at height %d, position %d.%s%s"
                        .formatted(
                                answer.height(),
                                answer.position(),
                                outcome.isVoid() ? " It changed nothing: " + advice(answer.outcome()) : "",
                                lines.stream().map("\n"::concat).collect(Collectors.joining()));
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
        if (outcome instanceof DraftOutcome.Ran(Answer.Refused refusal) && !isFinal.test(refusal)) {
            throw new UnfinishedException(RivalCheck.DOUBT, json, outcome + ": " + words);
        }
        submitter.common().print(json, outcome + ": " + words);
        return Ending.of(outcome);
    }

    private String advice(Outcome refusal) {
        return RefusalAdvice.explain(refusal, draft.body().operations()) + ".";
    }
}
