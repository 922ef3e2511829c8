package granary.member.charter;

import granary.protocol.genesis.NodeId;
import granary.protocol.recovery.LogReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What the executors last answered to the plan of one round. */
final class PlanAnswers {
    private final int faults;
    private final int round;
    private final Map<NodeId, LogReport> answers = new TreeMap<>();

    PlanAnswers(int faults, int round) {
        this.faults = faults;
        this.round = round;
    }

    void add(NodeId executor, LogReport answer) {
        answers.put(executor, answer);
    }

    boolean isOvertaken() {
        return saying(report -> report.round() > round).size() > faults;
    }

    /** Whether so many refuse that one of them is honest, and too few are left to echo the plan. */
    boolean isRefused() {
        return saying(LogReport::isRefusal).size() > faults;
    }

    Optional<String> refusal() {
        return Optional.of(saying(LogReport::isRefusal))
                .filter(refusing -> !refusing.isEmpty())
                .map("%s refused the plan, saying that it gives up a confirmed block"::formatted);
    }

    String lack(int needed) {
        return "%d executors have answered, and %d must echo the plan%s"
                .formatted(
                        answers.size(), needed, refusal().map(", but "::concat).orElse(""));
    }

    private List<NodeId> saying(Predicate<LogReport> what) {
        return answers.entrySet().stream()
                .filter(answer -> what.test(answer.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
