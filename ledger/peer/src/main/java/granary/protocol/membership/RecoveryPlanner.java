package granary.protocol.membership;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.charter.Amendment;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.message.OperatorMessage.Reported;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the plan of one round of a recovery from the nodes' answers to its stop. Nobody need trust whoever runs it. */
public final class RecoveryPlanner {
    private static final Comparator<Reported> BY_ADOPTION = Comparator.comparingInt(RecoveryPlanner::roundOf);

    private static final Comparator<List<Reported>> HIGHEST_FIRST =
            Comparator.comparingLong(group -> -baseOf(group.getFirst()).height());

    private final Verifier verifier;
    private final Amendment amendment;
    private final int round;
    private final int reportsNeeded;
    private final int noncesNeeded;
    private final SortedMap<NodeId, Hash> nonces = new TreeMap<>();

    /** Each executor's last answer about each height. */
    private final SortedMap<NodeId, NavigableMap<Long, Reported>> answers = new TreeMap<>();

    /** The same answers, by the height that was asked about. */
    private final Map<Long, Map<NodeId, Reported>> probes = new HashMap<>();

    /** Each log's highest block when a plan was first asked for. Ordering may go on, and a search that followed it would never end. */
    private final Map<NodeId, Long> firstTops = new HashMap<>();

    private final Set<NodeId> everWhole = new HashSet<>();

    /** Those that say they have adopted a block which can have no handover. Their answers count for nothing. */
    private final Set<NodeId> leftOut = new TreeSet<>();

    public RecoveryPlanner(Verifier verifier, Amendment amendment, int round) {
        this.verifier = verifier;
        this.amendment = amendment;
        this.round = round;
        reportsNeeded = verifier.epoch().execution().liveQuorum();
        noncesNeeded = amendment.terms().committee(Layer.ORDERING).quorum();
    }

    /** The next epoch's orderers, by their present names. */
    public List<Peer> orderers() {
        List<NodeId> newcomers =
                amendment.terms().newcomersSince(verifier.epoch().terms());
        return amendment.terms().seated().stream()
                .filter(seat -> seat.layer() == Layer.ORDERING)
                .<Peer>map(seat -> newcomers.contains(seat) ? Guest.newcomer(seat) : seat)
                .toList();
    }

    /** What to ask this executor about next: its highest and lowest blocks, those of every other log, and the steps of the search. */
    public List<Long> heightsToAsk(NodeId executor) {
        Stream<Long> wanted = Stream.concat(
                        answers.values().stream().flatMap(own -> Stream.of(0L, own.firstKey(), own.lastKey())),
                        searchedHeights().stream())
                .distinct()
                .filter(height -> !hasAnswered(executor, height));
        return Stream.concat(Stream.of(Long.MAX_VALUE), wanted).toList();
    }

    /** An answer from below a height is out of date once its executor has reached that height. */
    private boolean hasAnswered(NodeId executor, long height) {
        Reported answer = probes.getOrDefault(height, Map.of()).get(executor);
        return answer != null
                && (baseOf(answer).height() >= height
                        || Objects.requireNonNull(answers.get(executor)).lastKey() < height);
    }

    public void onNonce(NodeId seat, Hash nonce) {
        nonces.put(seat, nonce);
    }

    /** An answer that does not prove all that it claims is ignored. */
    public void onReported(NodeId executor, long askedHeight, Reported answer) {
        if (!leftOut.contains(executor)
                && answer.report().signer() == executor.index()
                && verifier.recoveries().isGenuine(answer.report(), round)
                && provesItsBlock(answer)) {
            if (answer.report().statement().whole() && everWhole.add(executor)) {
                // Its earlier answers may be from before it knew that enough of its peers had stopped.
                probes.values().forEach(asked -> asked.remove(executor));
            }
            answers.computeIfAbsent(executor, _ -> new TreeMap<>())
                    .put(baseOf(answer).height(), answer);
            probes.computeIfAbsent(askedHeight, _ -> new TreeMap<>()).put(executor, answer);
            leaveOutStaleAdopters();
        }
    }

    /**
     * Returns the plan with the highest base that the answers allow, which no member has signed yet. It is forced only if it must be, and
     * repeats a block only if that may have a handover. None has, if n − f intact logs have adopted nothing.
     * Call this only once the logs have had time to take every final block.
     */
    public Optional<RecoveryPlan> plan(boolean mayForce) {
        answers.forEach((executor, own) -> firstTops.putIfAbsent(executor, own.lastKey()));
        boolean searchHasEnded = searchedHeights().stream()
                .allMatch(height -> answersAbout(height).size() >= reportsNeeded);
        Predicate<Reported> isWhole = answer -> answer.report().statement().whole();
        return firstSound(agreeing(isWhole.and(answer -> roundOf(answer) == 0)))
                .or(() -> firstSound(Stream.concat(repeating(isWhole), agreeing(isWhole))))
                .or(() -> mayForce && searchHasEnded
                        ? firstSound(Stream.concat(repeating(_ -> true), keepingEveryClaim()))
                        : Optional.empty());
    }

    /** Says what a plan that is not forced still lacks. */
    public String lack() {
        return missing()
                + (leftOut.isEmpty()
                        ? ""
                        : ". It leaves out %s, for having adopted a plan that gives up a confirmed block"
                                .formatted(leftOut));
    }

    private String missing() {
        if (answers.size() < reportsNeeded) {
            List<NodeId> silent = verifier.epoch().execution().nodes().stream()
                    .filter(node -> !answers.containsKey(node))
                    .toList();
            return "it has %d of the %d executors' reports that it needs, and none from %s"
                    .formatted(answers.size(), reportsNeeded, silent);
        }
        if (distinctNonces().size() < noncesNeeded) {
            List<Principal> silent = orderers().stream()
                    .map(Peer::principal)
                    .filter(seat -> !nonces.containsKey(seat))
                    .toList();
            return "it has %d of the %d orderers' nonces that it needs, and none from %s"
                    .formatted(distinctNonces().size(), noncesNeeded, silent);
        }
        return "no %d executors with intact logs have echoed only blocks of one branch".formatted(reportsNeeded);
    }

    /** Says which block each executor refuses to go below. No forced plan gives up any of them. */
    public String claims() {
        return groups(answers.values().stream().map(own -> own.firstEntry().getValue()))
                .map(group -> "%s: block %d (%s)"
                        .formatted(
                                group.stream()
                                        .map(answer ->
                                                NodeId.execution(answer.report().signer()))
                                        .toList(),
                                baseOf(group.getFirst()).height(),
                                baseOf(group.getFirst()).digest()))
                .collect(Collectors.joining("; "));
    }

    /**
     * Searches, bit by bit, for the last block that enough logs share. It ends early, on a height that too few have been asked about. A log
     * that has confirmed a higher block reports that one, and so sends the search upwards.
     */
    private List<Long> searchedHeights() {
        long reached = Math.min(
                reachedBy(reportsNeeded, answers.values().stream().map(NavigableMap::lastKey))
                        .orElse(0L),
                reachedBy(verifier.epoch().execution().faults() + 1, firstTops.values().stream())
                        .orElse(Long.MAX_VALUE));
        var searched = new ArrayList<Long>();
        long shared = 0;
        for (long bit = Long.highestOneBit(reached); bit > 0; bit /= 2) {
            long height = shared + bit;
            if (height > reached) {
                continue;
            }
            searched.add(height);
            Collection<Reported> said = answersAbout(height);
            if (said.size() < reportsNeeded) {
                break;
            }
            long above = said.stream()
                    .filter(answer -> baseOf(answer).height() > height)
                    .count();
            int alike = groups(said.stream().filter(answer -> baseOf(answer).height() == height))
                    .mapToInt(List::size)
                    .max()
                    .orElse(0);
            shared = above + alike >= reportsNeeded ? height : shared;
        }
        return searched;
    }

    private static Optional<Long> reachedBy(int logs, Stream<Long> tops) {
        return tops.sorted(Comparator.reverseOrder()).skip(logs - 1L).findFirst();
    }

    private Collection<Reported> answersAbout(long height) {
        return probes.getOrDefault(height, Map.of()).values();
    }

    private Stream<Reported> allAnswers() {
        return answers.values().stream().flatMap(own -> own.values().stream());
    }

    private void leaveOutStaleAdopters() {
        allAnswers()
                .filter(this::namesARefusedBlock)
                .forEach(answer -> leftOut.add(NodeId.execution(answer.report().signer())));
        answers.keySet().removeAll(leftOut);
        probes.values().forEach(asked -> asked.keySet().removeAll(leftOut));
    }

    /** Whether more than f executors would refuse to repeat its adopted block. An answer about height 0 names a confirmed block. */
    private boolean namesARefusedBlock(Reported claim) {
        if (roundOf(claim) == 0) {
            return false;
        }
        var adopted = new Adoption(Objects.requireNonNull(claim.opening()), roundOf(claim), claim.members());
        return answersAbout(0).stream()
                        .map(RecoveryPlanner::baseOf)
                        .filter(confirmed -> adopted.givesUp(confirmed.height(), confirmed.digest()))
                        .count()
                > verifier.epoch().execution().faults();
    }

    private Stream<List<Reported>> agreeing(Predicate<Reported> counts) {
        return groups(allAnswers().filter(counts)).sorted(HIGHEST_FIRST);
    }

    private Stream<List<Reported>> repeating(Predicate<Reported> counts) {
        List<Reported> latest = answers.values().stream()
                .flatMap(own -> own.values().stream().filter(counts).max(BY_ADOPTION).stream())
                .toList();
        return Stream.of(latest).filter(all -> all.stream().anyMatch(answer -> roundOf(answer) > 0));
    }

    /**
     * A single honest executor may know that a block is saved, so a forced base must suit all that have answered. A base that n − f logs
     * hold comes before a higher one, and logs that are merely behind are waited for.
     */
    private Stream<List<Reported>> keepingEveryClaim() {
        boolean isSplit = groups(allAnswers()).count()
                > allAnswers().map(answer -> baseOf(answer).height()).distinct().count();
        return groups(allAnswers())
                .filter(group -> isSplit || group.size() >= reportsNeeded)
                .sorted(Comparator.<List<Reported>, Boolean>comparing(group -> group.size() < reportsNeeded)
                        .thenComparing(HIGHEST_FIRST))
                .map(this::answersKeptBy)
                .filter(kept -> kept.size() == answers.size());
    }

    /** Takes the answers that name one base. Returns one from each executor whose confirmed blocks it keeps, the highest first. */
    private List<Reported> answersKeptBy(List<Reported> naming) {
        return answers.values().stream()
                .flatMap(own -> own.headMap(baseOf(naming.getFirst()).height(), true).descendingMap().values().stream()
                        .filter(answer -> isCoveredBy(naming, baseOf(answer)))
                        .limit(1))
                .sorted(Comparator.comparingLong(answer -> -baseOf(answer).height()))
                .toList();
    }

    /** Whether an honest one of those reporters has the block, or has confirmed a higher one. All confirmed blocks lie on one chain. */
    private boolean isCoveredBy(List<Reported> naming, BlockHeader block) {
        return naming.stream()
                        .map(answer -> NodeId.execution(answer.report().signer()))
                        .map(executor ->
                                probes.getOrDefault(block.height(), Map.of()).get(executor))
                        .filter(answer -> answer != null
                                && (baseOf(answer).equals(block)
                                        || baseOf(answer).height() > block.height()))
                        .count()
                > verifier.epoch().execution().faults();
    }

    private Optional<RecoveryPlan> firstSound(Stream<List<Reported>> candidates) {
        return candidates
                .filter(group -> group.size() >= reportsNeeded)
                .map(this::planOf)
                .filter(plan -> verifier.recoveries().flawIn(plan).isEmpty())
                .findFirst();
    }

    private RecoveryPlan planOf(List<Reported> group) {
        List<Reported> chosen = group.stream()
                .sorted(BY_ADOPTION.reversed())
                .limit(reportsNeeded)
                .toList();
        Reported first = chosen.getFirst();
        Block block = Objects.requireNonNullElseGet(
                first.opening(), () -> Block.recoveryAfter(baseOf(first), amendment, distinctNonces()));
        return new RecoveryPlan(
                new Adoption(block, round, CommitteeSignatures.NONE),
                chosen.stream().map(Reported::report).toList(),
                roundOf(first) > 0 ? first.members() : CommitteeSignatures.NONE);
    }

    private boolean provesItsBlock(Reported answer) {
        LogReport report = answer.report().statement();
        Block opening = answer.opening();
        if (opening == null) {
            return report.adoptedRound() == 0
                    && report.base().epoch() == verifier.epoch().number();
        }
        return report.adoptedRound() == 0
                ? opening.header().equals(report.base()) && verifier.charters().mayOpenNext(opening)
                : opening.digest().equals(report.adopted())
                        && verifier.charters()
                                .decided(opening, new Decision.Adopted(report.adoptedRound(), answer.members()))
                                .holds();
    }

    private List<Hash> distinctNonces() {
        return nonces.values().stream().distinct().toList();
    }

    private static Stream<List<Reported>> groups(Stream<Reported> some) {
        return some
                .collect(Collectors.groupingBy(RecoveryPlanner::baseOf, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream();
    }

    private static BlockHeader baseOf(Reported answer) {
        return answer.report().statement().base();
    }

    private static int roundOf(Reported answer) {
        return answer.report().statement().adoptedRound();
    }
}
