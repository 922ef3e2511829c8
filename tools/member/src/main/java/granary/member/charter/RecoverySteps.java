package granary.member.charter;

import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.RecoveryPlanner;
import granary.protocol.recovery.RecoveryPlan;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The two steps of a recovery that need the network. Any member may take them, and each may be repeated. */
public record RecoverySteps(OperatorClient operator, Instant deadline, Consumer<String> progress) {
    private static final Duration ANSWER_TIME = Duration.ofSeconds(2);
    private static final Duration BETWEEN_POLLS = Duration.ofMillis(250);

    /** No plan is made for this long, so that late nodes answer, and the stopped logs take every final block that any node has. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /**
     * Why a plan should not be given out.
     *
     * @param adopters how many of the executors have adopted its block
     * @param spare how many executors a plan can do without
     */
    record Objection(String why, int adopters, int spare) {
        String withAdvice() {
            return why
                    + (adopters <= spare
                            ? ". Draft a new stop. If its plan does the same, it repeats one that some executors have adopted:"
                                    + " name those with 'recovery stop --without'. Only if your receipts show a lie, or the loss cannot be avoided, give 'recovery enact' --without"
                            : ". Too many have adopted this one to be left out, so no new stop can give another."
                                    + " Read docs/recovery.md before you accept the loss with 'recovery enact' --without");
        }
    }

    /** Stops the executors, and makes a plan from the nodes' answers. Returns nothing if the epoch has ended without it. */
    public Optional<RecoveryPlan> stop(RecoveryDraft draft, boolean mayForce, Set<NodeId> ignored)
            throws TimeoutException {
        var planner = new RecoveryPlanner(
                draft.charter().verifier(),
                draft.charter().amendment(),
                draft.stop().round());
        Instant patienceEnds = Instant.now().plus(PATIENCE);
        String told = "";
        while (!hasEnded(draft)) {
            poll(draft, planner, ignored);
            boolean hasWaited =
                    Instant.now().isAfter(patienceEnds) || Instant.now().isAfter(deadline);
            Optional<RecoveryPlan> plan = hasWaited ? planner.plan(mayForce) : Optional.empty();
            if (plan.isPresent()) {
                objectionTo(draft, plan.get(), ignored).map(Objection::why).ifPresent(this::warn);
                return plan;
            }
            String lack = planner.lack()
                    + (hasWaited && planner.plan(true).isPresent()
                            ? ". If no further executor can be started, only --force can go on"
                            : mayForce
                                    ? ". A forced plan must keep what each executor says is confirmed. "
                                            + planner.claims()
                                    : "");
            if (hasWaited && !lack.equals(told)) {
                told = lack;
                progress.accept("No plan yet: " + lack + ".");
            }
            pauseOrGiveUp(lack);
        }
        return Optional.empty();
    }

    /** Gives the executors the signed plan, and waits for the next epoch. Returns their refusal, if it can never begin by that plan.
     * A forced plan is given to nobody while an executor that is not ignored objects. */
    public Optional<String> enact(RecoveryDraft draft, Set<NodeId> ignored) throws TimeoutException {
        RecoveryPlan plan = Objects.requireNonNull(draft.plan());
        Optional<Objection> objection = hasEnded(draft) ? Optional.empty() : objectionTo(draft, plan, ignored);
        if (objection.isPresent() && plan.isForced() && !hasEnded(draft)) {
            return objection.map(Objection::withAdvice);
        }
        objection.map(Objection::why).ifPresent(this::warn);
        Committee executors = draft.epoch().execution();
        var answers = new PlanAnswers(executors.faults(), plan.adoption().round());
        while (!hasEnded(draft)) {
            awaitAll(executors.nodes().stream()
                    .map(node -> operator.adopt(node, plan, ANSWER_TIME)
                            .thenApply(answer ->
                                    () -> answers.add(node, answer.report().statement()))));
            if (answers.isRefused()) {
                return answers.refusal().map(why -> why + ". Draft a new stop");
            }
            if (answers.isOvertaken()) {
                throw new TimeoutException("a later draft has stopped the executors since, so go on with that one");
            }
            if (!hasEnded(draft)) {
                pauseOrGiveUp(answers.lack(executors.liveQuorum()));
            }
        }
        answers.refusal().ifPresent(this::warn);
        return Optional.empty();
    }

    /** Asks each executor for its highest confirmed block, and names those that the plan gives up. Warns of a forced plan's silent ones. */
    private Optional<Objection> objectionTo(RecoveryDraft draft, RecoveryPlan plan, Set<NodeId> ignored) {
        Committee executors = draft.epoch().execution();
        List<NodeId> asked = executors.seated().stream()
                .filter(node -> !ignored.contains(node))
                .toList();
        Duration time = plan.isForced() ? PATIENCE : ANSWER_TIME;
        var adopters = new TreeSet<NodeId>();
        var boundToPlan = new TreeSet<NodeId>();
        var confirmed = new TreeMap<NodeId, BlockHeader>();
        awaitAll(asked.stream()
                .map(node -> operator.report(node, draft.stop(), 0, time).thenApply(answer -> () -> {
                    confirmed.put(node, answer.report().statement().base());
                    if (answer.report().statement().adoptedRound() > 0) {
                        adopters.add(node);
                    }
                    if (answer.report()
                            .statement()
                            .adopted()
                            .equals(plan.adoption().block().digest())) {
                        boundToPlan.add(node);
                    }
                })));
        List<NodeId> silent =
                asked.stream().filter(node -> !confirmed.containsKey(node)).toList();
        if (plan.isForced() && !silent.isEmpty() && !hasEnded(draft)) {
            warn(silent + " gave no report, so this plan may give up transfers that only they know to be saved");
        }
        return confirmed.entrySet().stream()
                .filter(said -> plan.adoption()
                        .givesUp(said.getValue().height(), said.getValue().digest()))
                .map(said -> "block %d of %s".formatted(said.getValue().height(), said.getKey()))
                .reduce((some, more) -> some + ", " + more)
                .map("the plan gives up what an executor says is confirmed: "::concat)
                .map(why -> adopters.isEmpty() ? why : why + ". A plan has been adopted by " + adopters)
                .map(why -> new Objection(
                        why, boundToPlan.size(), executors.seated().size() - executors.liveQuorum()));
    }

    private void warn(String why) {
        progress.accept("WARNING: " + why + ". Compare your own receipts.");
    }

    private void poll(RecoveryDraft draft, RecoveryPlanner planner, Set<NodeId> ignored) {
        Stream<CompletableFuture<Runnable>> reports = draft.epoch().execution().nodes().stream()
                .filter(node -> !ignored.contains(node))
                .flatMap(node -> planner.heightsToAsk(node).stream()
                        .map(height -> operator.report(node, draft.stop(), height, ANSWER_TIME)
                                .thenApply(answer -> () -> planner.onReported(node, height, answer))));
        Stream<CompletableFuture<Runnable>> nonces = planner.orderers().stream()
                .map(orderer -> operator.nonce(orderer, draft.stop(), ANSWER_TIME)
                        .thenApply(nonce -> () -> planner.onNonce((NodeId) orderer.principal(), nonce)));
        awaitAll(Stream.concat(reports, nonces));
    }

    /** Runs, on this thread, what each answer that came in time gives. */
    private static void awaitAll(Stream<CompletableFuture<Runnable>> answers) {
        answers.toList()
                .forEach(answer -> answer.exceptionally(_ -> () -> {}).join().run());
    }

    private void pauseOrGiveUp(String lack) throws TimeoutException {
        if (Instant.now().isAfter(deadline)) {
            throw new TimeoutException(lack);
        }
        LockSupport.parkNanos(BETWEEN_POLLS.toNanos());
    }

    private boolean hasEnded(RecoveryDraft draft) {
        return operator.directory().epoch().number() > draft.epoch().number();
    }
}
