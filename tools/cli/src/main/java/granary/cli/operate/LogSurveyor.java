package granary.cli.operate;

import granary.ordering.vote.FinalitySurvey;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.verify.Verifier;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** Makes a {@link FinalitySurvey}: asks the executors where their logs end until enough agree, and fetches that block. */
record LogSurveyor(OperatorClient operator, Verifier verifier) {
    private static final Duration ANSWER_TIME = Duration.ofSeconds(3);
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);

    /** Executors that have just started, or lack blocks that others have, need a few rounds. */
    private static final int ROUNDS = 15;

    /** It waits for logs that are taking later blocks from a peer. If no round finds a base, the last one shows why. */
    FinalitySurvey survey() throws InterruptedException {
        Committee executors = verifier.epoch().execution();
        for (int round = 1; ; round++) {
            SortedMap<NodeId, LastFinal> answers = ask(executors);
            Optional<LastFinal> agreed = FinalitySurvey.agreedIn(executors, answers);
            Optional<ChainSegment> base = agreed.filter(end -> end.height() > 0).flatMap(end -> fetch(end, answers));
            var survey = new FinalitySurvey(answers, base.orElse(null));
            boolean found =
                    base.isPresent() || agreed.filter(end -> end.height() == 0).isPresent();
            if (round == ROUNDS || (found && Collections.disjoint(survey.mayBeAhead(executors), answers.keySet()))) {
                return survey;
            }
            Thread.sleep(BETWEEN_ROUNDS);
        }
    }

    private SortedMap<NodeId, LastFinal> ask(Committee executors) {
        var answers = new ConcurrentSkipListMap<NodeId, LastFinal>();
        executors.seated().stream()
                .map(node -> operator.lastFinal(node, ANSWER_TIME)
                        .thenAccept(end -> answers.put(node, end))
                        .exceptionally(_ -> null))
                .toList()
                .forEach(CompletableFuture::join);
        return answers;
    }

    private Optional<ChainSegment> fetch(LastFinal agreed, SortedMap<NodeId, LastFinal> answers) {
        return answers.keySet().stream()
                .flatMap(executor -> operator
                        .block(executor, agreed.height(), ANSWER_TIME)
                        .thenApply(served -> FinalitySurvey.baseIn(verifier, agreed, served))
                        .exceptionally(_ -> Optional.empty())
                        .join()
                        .stream())
                .findFirst();
    }
}
