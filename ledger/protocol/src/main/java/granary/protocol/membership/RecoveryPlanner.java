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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the plan of one round of a recovery from the nodes' answers to its stop. Nobody need trust whoever runs it. */
public final class RecoveryPlanner {
    private static final Comparator<Reported> BY_ADOPTION = Comparator.comparingInt(RecoveryPlanner::roundOf);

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

    /** What to ask this executor about next: the end of its log, each block on which another's ends, and the steps of the search. */
    public List<Long> heightsToAsk(NodeId executor) {
        Stream<Long> wanted = Stream.concat(
                        answers.values().stream().map(NavigableMap::lastKey), searchedHeights().stream())
                .distinct()
                .filter(height -> !probes.getOrDefault(height, Map.of()).containsKey(executor));
        return Stream.concat(Stream.of(Long.MAX_VALUE), wanted).toList();
    }

    public void onNonce(NodeId seat, Hash nonce) {
        nonces.put(seat, nonce);
    }

    /** An answer that does not prove all that it claims is ignored. */
    public void onReported(NodeId executor, long askedHeight, Reported answer) {
        if (answer.report().signer() == executor.index()
                && verifier.recoveries().isGenuine(answer.report(), round)
                && provesItsBlock(answer)) {
            answers.computeIfAbsent(executor, _ -> new TreeMap<>())
                    .put(baseOf(answer).height(), answer);
            probes.computeIfAbsent(askedHeight, _ -> new TreeMap<>()).put(executor, answer);
        }
    }

    /** Returns the plan with the highest base that the answers allow, which no member has signed yet. It is forced only if it must be. */
    public Optional<RecoveryPlan> plan(boolean mayForce) {
        boolean searchHasEnded = searchedHeights().stream()
                .allMatch(height -> answersAbout(height).size() >= reportsNeeded);
        return planFrom(answer -> answer.report().statement().whole())
                .or(() -> planFrom(_ -> mayForce && searchHasEnded));
    }

    /** Says what a plan that is not forced still lacks. */
    public String lack() {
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

    /**
     * Searches, bit by bit, for the last block that enough logs share. It ends early, on a height that too few have been asked about. A log
     * that has confirmed a higher block reports that one, and so sends the search upwards.
     */
    private List<Long> searchedHeights() {
        long reached = answers.values().stream()
                .map(NavigableMap::lastKey)
                .sorted(Comparator.reverseOrder())
                .skip(reportsNeeded - 1L)
                .findFirst()
                .orElse(0L);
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

    private Collection<Reported> answersAbout(long height) {
        return probes.getOrDefault(height, Map.of()).values();
    }

    private Optional<RecoveryPlan> planFrom(Predicate<Reported> counts) {
        List<Reported> latest = answers.values().stream()
                .flatMap(own -> own.values().stream().filter(counts).max(BY_ADOPTION).stream())
                .toList();
        Stream<List<Reported>> repeating =
                Stream.of(latest).filter(all -> all.stream().anyMatch(answer -> roundOf(answer) > 0));
        Stream<List<Reported>> agreeing = groups(answers.values().stream()
                        .flatMap(own -> own.values().stream())
                        .filter(counts))
                .sorted(Comparator.comparingLong(
                        group -> -baseOf(group.getFirst()).height()));
        return Stream.concat(repeating, agreeing)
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
