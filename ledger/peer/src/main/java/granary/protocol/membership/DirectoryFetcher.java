package granary.protocol.membership;

import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.DirectoryRequest;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the directories of peers whose notices name another, and merges them. A few peers are drawn in each round, so
 * those that stay silent cost one round and no deadline.
 */
final class DirectoryFetcher {
    /** How many peers are asked for their directories in one round. */
    private static final int ASKED_PER_ROUND = 3;

    /** How long a round of requests for directories lasts. */
    private static final long ROUND_MILLIS = 50;

    /** How soon a peer is asked again, unless its answer brought a new epoch. */
    private static final long PAUSE_MILLIS = 1000;

    /** How long a peer is not asked after it has sent something false. */
    private static final long FORGER_PAUSE_MILLIS = 30_000;

    /** The least time between two moves of one node, so that it cannot keep everybody syncing their directories. */
    private static final long MOVE_GAP_MILLIS = 10_000;

    /**
     * News that begins no epoch is fetched in turns, with about this many nodes in each. The first sight of an amendment costs a node some
     * tenths of a second, and the ledger would stall if all took them together.
     */
    private static final int NODES_PER_TURN = 16;

    /** How long a turn to fetch such news lasts. */
    private static final long TURN_MILLIS = 1000;

    private final Host host;
    private final boolean isClient;
    private final Supplier<Directory> inForce;
    private final Supplier<Directory> newest;
    private final Consumer<Directory> learnt;
    private final Consumer<Directory> refuted;
    private final Map<Peer, Notice> notices;
    private final RivalTally rivals = new RivalTally();

    /** The hash of each peer's directory when it last had nothing more to give. */
    private final Map<Peer, Hash> exhausted = new HashMap<>();

    private final Set<Peer> asked = new HashSet<>();
    private final Map<Peer, Long> pausedUntilMillis = new HashMap<>();
    private final Map<PublicKey, Long> settledUntilMillis = new HashMap<>();

    /** When it may fetch the news of its own epoch that it has heard of. */
    private long turnMillis = Long.MAX_VALUE;

    private boolean inRound;
    private int askedInRound;

    /** @param refuted is given the true directory, once the newest handover has proved false */
    DirectoryFetcher(
            Host host,
            boolean isClient,
            Map<Peer, Notice> notices,
            Supplier<Directory> inForce,
            Supplier<Directory> newest,
            Consumer<Directory> learnt,
            Consumer<Directory> refuted) {
        this.inForce = inForce;
        this.refuted = refuted;
        this.host = host;
        this.isClient = isClient;
        this.notices = notices;
        this.newest = newest;
        this.learnt = learnt;
    }

    void onNotice(Peer sender, Notice notice) {
        boolean canWait = inRound && pausedUntilMillis.containsKey(SharedRate.payerOf(sender));
        if (!canWait && mayHaveNews(sender, notice)) {
            askSome();
        }
    }

    boolean awaitsNews() {
        return notices.entrySet().stream().anyMatch(told -> mayHaveNews(told.getKey(), told.getValue()));
    }

    void onPage(Peer sender, DirectoryPage page) {
        if (!asked.remove(sender)) {
            host.network().unwanted(sender);
            return;
        }
        long nowMillis = host.clock().steadyMillis();
        Directory before = newest.get();
        settledUntilMillis.values().removeIf(until -> until <= nowMillis);
        var seen = new HashSet<PublicKey>();
        DirectoryContents contents = page.contents().asOf(host.clock().wallMillis());
        List<SignedAddress> news = contents.addresses().stream()
                .filter(address -> seen.add(address.key())
                        && before.signedAddressOf(address.key())
                                .filter(old -> old.serial() >= address.serial())
                                .isEmpty())
                .toList();
        List<SignedAddress> due = news.stream()
                .filter(address -> before.signedAddressOf(address.key()).isEmpty()
                        || !settledUntilMillis.containsKey(address.key()))
                .toList();
        Directory merged = merge(sender, before, contents, due);
        if (merged == null) {
            pausedUntilMillis.put(SharedRate.payerOf(sender), nowMillis + FORGER_PAUSE_MILLIS);
            return;
        }
        due.stream()
                .filter(address -> merged.nodes().containsKey(address.key()))
                .forEach(address -> settledUntilMillis.put(address.key(), nowMillis + MOVE_GAP_MILLIS));
        if (merged.epoch().number() > before.epoch().number()) {
            pausedUntilMillis.remove(SharedRate.payerOf(sender));
        } else if (due.size() == news.size() && contents.handovers().isEmpty() && contents.equals(page.contents())) {
            exhausted.put(sender, page.directory());
        }
        learnt.accept(merged);
        askSome();
    }

    /** The peer's link has closed, or has another name now. */
    void forget(Peer peer) {
        exhausted.remove(peer);
        asked.remove(peer);
        rivals.forget(peer);
    }

    /** Returns null if anything new in the page is false. */
    private @Nullable Directory merge(
            Peer sender, Directory own, DirectoryContents page, List<SignedAddress> addresses) {
        Verdict<Verifier> verdict = isClient
                ? own.verifier().afterAsClient(page.handovers())
                : own.verifier().after(page.handovers());
        if (verdict.equals(new Rejected<Verifier>(Fault.RIVAL_HANDOVER))) {
            host.monitor().count("alarm.rival_handover", 1);
            host.monitor()
                    .warn(
                            "Two valid handovers open one epoch with different blocks, so retired keys have been misused.");
            RivalTally.rivalIn(page.handovers(), own.verifier())
                    .ifPresent(rival -> onRival(sender, own, rival, addresses));
            return null;
        }
        try {
            return own.with(verdict.orThrow().value())
                    .with(new DirectoryContents(List.of(), page.amendment(), addresses));
        } catch (MalformedException e) {
            if (!(sender instanceof Outsider)) {
                host.monitor().blame(sender, Fault.BAD_CHARTER);
            }
            return null;
        }
    }

    /** The addresses are taken in any case, since a thief would not say where the present executors are. */
    private void onRival(Peer sender, Directory own, Verifier rival, List<SignedAddress> addresses) {
        Directory addressed;
        try {
            addressed = own.with(addresses);
        } catch (MalformedException _) {
            return;
        }
        learnt.accept(addressed);
        // Until a handover is in force, retired keys still have the names of their seats.
        boolean namesHold =
                inForce.get().verifier().opening().equals(own.verifier().opening());
        boolean hasSuccessor = rival.epoch().number() > own.epoch().number();
        if (hasSuccessor || (namesHold && rivals.prevails(sender, own.verifier(), rival))) {
            refuted.accept(Directory.of(rival).with(addressed.contents().addresses()));
        }
    }

    /** Lets every peer be asked again, since what it has shown was judged by a false handover. */
    void startOver() {
        pausedUntilMillis.clear();
        exhausted.clear();
    }

    /** A client is asked only if it is an epoch ahead. That saves a node which has been away until it knows no living node. */
    private boolean mayHaveNews(Peer peer, Notice notice) {
        Directory own = newest.get();
        return notice.epoch() >= own.epoch().number() + (peer instanceof ClientId ? 1 : 0)
                && !notice.directory().equals(own.hash())
                && !notice.directory().equals(exhausted.get(peer));
    }

    private void askSome() {
        if (askedInRound == ASKED_PER_ROUND) {
            return;
        }
        var byPayer = new LinkedHashMap<Peer, Peer>();
        notices.forEach((peer, notice) -> {
            if (mayHaveNews(peer, notice)) {
                byPayer.put(SharedRate.payerOf(peer), peer);
            }
        });
        if (!byPayer.isEmpty() && !inRound) {
            inRound = true;
            host.clock().after(ROUND_MILLIS, this::endRound);
        }
        long nowMillis = host.clock().steadyMillis();
        Directory own = newest.get();
        if (byPayer.isEmpty()) {
            turnMillis = Long.MAX_VALUE;
        } else if (turnMillis == Long.MAX_VALUE) {
            int turns = own.nodes().size() / NODES_PER_TURN;
            turnMillis = nowMillis + (turns > 1 ? TURN_MILLIS * host.random().nextInt(1, turns + 1) : 0);
        }
        pausedUntilMillis.values().removeIf(until -> until <= nowMillis);
        byPayer.keySet().removeIf(pausedUntilMillis::containsKey);
        var candidates = new ArrayList<>(byPayer.values());
        if (nowMillis < turnMillis) {
            candidates.removeIf(
                    peer -> Objects.requireNonNull(notices.get(peer)).epoch()
                            == own.epoch().number());
        }
        for (; askedInRound < ASKED_PER_ROUND && !candidates.isEmpty(); askedInRound++) {
            Peer peer = candidates.remove(host.random().nextInt(candidates.size()));
            asked.add(peer);
            pausedUntilMillis.put(SharedRate.payerOf(peer), nowMillis + PAUSE_MILLIS);
            host.network()
                    .send(
                            peer,
                            new DirectoryRequest(
                                    own.epoch().number(),
                                    own.verifier().opening().digest()));
        }
    }

    private void endRound() {
        inRound = false;
        askedInRound = 0;
        askSome();
    }
}
