package granary.localnet;

import granary.execution.HeapRequirement;
import granary.execution.index.IndexMode;
import granary.member.charter.AmendmentDraft;
import granary.member.charter.MemberChange;
import granary.member.charter.Newcomer;
import granary.member.charter.NewestDirectory;
import granary.member.charter.RecoverySteps;
import granary.member.charter.TermsChange;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Directory;
import granary.runtime.DirectoryFile;
import granary.runtime.KeyFile;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import granary.runtime.monitor.ProcessStats;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes every member's steps of an amendment on a running local network. If it is interrupted, the nodes go on by themselves, and
 * the next amendment clears away what is left.
 */
public final class LocalAmendment {
    private static final Duration ANSWER_TIME = Duration.ofSeconds(5);
    private static final Duration ROUND_TIME = Duration.ofSeconds(1);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final Duration BETWEEN_TURNS = Duration.ofMillis(200);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(3);

    private final LocalNetwork network;
    private final NetworkFolder folder;
    private final LocalRoster roster;
    private final Consumer<List<NodeHome>> starter;
    private final Consumer<String> progress;
    private final long deadlineMillis;
    private @Nullable LocalRecovery recovery;
    private UnaryOperator<Pruning> pruning = UnaryOperator.identity();

    /** @param timeout after which the charter lapses, unless it has been enacted */
    public LocalAmendment(
            LocalNetwork network, Consumer<List<NodeHome>> starter, Duration timeout, Consumer<String> progress) {
        this.network = network;
        this.starter = starter;
        this.progress = progress;
        folder = new NetworkFolder(network.dir());
        roster = network.roster();
        deadlineMillis = System.currentTimeMillis() + timeout.toMillis();
    }

    /** Makes {@link #enact} go without the orderers. It then starts those that are down. */
    public void recoverBy(LocalRecovery way) {
        recovery = way;
    }

    /** Makes {@link #enact} change the setting for pruning too. */
    public void changePruning(UnaryOperator<Pruning> change) {
        pruning = change;
    }

    /** Returns once the new epoch has begun, or else with the reason for which the nodes would refuse the charter, having changed nothing. */
    public Optional<AmendmentRefusal> enact(
            Set<NodeId> replaced,
            Set<NodeId> expelled,
            OptionalInt capacity,
            LocalMemberChange members,
            OptionalInt version)
            throws TimeoutException {
        if (network.isTrial()) {
            throw new SetupException("a trial's nodes are on other machines, so it cannot be amended from here");
        }
        try (var lock = FileChannel.open(
                        folder.dir().resolve("amend.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                PortRange ports = PortRange.findFree(replaced.size())) {
            if (lock.tryLock() == null) {
                throw new SetupException("another command is amending the ledger in " + folder.dir());
            }
            roster.learn(NewestDirectory.askedOf(network.operator(), ANSWER_TIME)
                    .orElseThrow(() ->
                            new TimeoutException("no node answers. " + CommandName.TYPED + " up resumes the ledger")));
            MemberChange participants = members.after(network.epoch(), network.keys());
            var seeds = new LinkedHashMap<Newcomer, byte[]>();
            var seats = new TreeMap<NodeId, Seat>();
            expelled.forEach(seat -> seats.put(seat, Seat.VACANT));
            for (NodeId seat : replaced) {
                byte[] seed = KeyFile.newSecret();
                var newcomer = new Newcomer(
                        seat,
                        ownerOf(seat, participants.removed()),
                        SignedAddress.sign(
                                network.epoch(),
                                Ed25519.SCHEME.signer(seed),
                                1,
                                PortRange.HOST,
                                ports.port(seeds.size())));
                seeds.put(newcomer, seed);
                seats.put(seat, newcomer.asSeat());
            }
            var draft = AmendmentDraft.of(
                    roster.directory().verifier(),
                    TermsChange.of(seats, capacity, participants, version).withPruning(pruning),
                    List.copyOf(seeds.keySet()),
                    roster.directory().overtakingDeadline(deadlineMillis));
            Optional<AmendmentRefusal> refusal = draft.refusal(System.currentTimeMillis())
                    .or(() -> draft.verifier()
                            .recoveries()
                            .flawIn(draft.charter())
                            .filter(_ -> recovery != null)
                            .flatMap(AmendmentRefusal.Reason.UNSUPPORTED::because));
            if (refusal.isEmpty()) {
                carryOut(network.keys().signedByAll(network.epoch(), draft, AmendmentDraft::signedWith), seeds);
            }
            return refusal;
        } catch (IOException e) {
            throw new SetupException("cannot work in " + folder.dir() + ": " + e, e);
        }
    }

    /** Stops and deletes each leaver once it has retired. Returns those that are still needed when the time is up, and go on running. */
    public List<NodeId> retireLeavers() {
        List<NodeHome> leavers = roster.homesOf(Role.LEAVER);
        while (!leavers.isEmpty() && System.currentTimeMillis() < deadlineMillis) {
            Set<Layer> complete = leavers.stream()
                    .map(home -> home.seat().layer())
                    .distinct()
                    .filter(this::isComplete)
                    .collect(Collectors.toSet());
            discard(leavers.stream()
                    .filter(home -> complete.contains(home.seat().layer()))
                    .toList());
            leavers = roster.homesOf(Role.LEAVER);
            LockSupport.parkNanos(leavers.isEmpty() ? 0 : BETWEEN_ROUNDS.toNanos());
        }
        return leavers.stream().map(NodeHome::seat).toList();
    }

    private void carryOut(AmendmentDraft draft, Map<Newcomer, byte[]> seeds) throws IOException, TimeoutException {
        Directory pending = roster.directory().with(draft.amendment()).with(draft.addresses());
        for (Map.Entry<Newcomer, byte[]> newcomer : seeds.entrySet()) {
            createHome(newcomer.getKey(), newcomer.getValue(), pending);
        }
        Folders.sync(folder.nodes());
        roster.publish(pending);
        draft.summary().changes().forEach(progress);
        var _ = draft.submitThrough(network.operator(), ANSWER_TIME);
        List<NodeHome> newcomers = roster.homesOf(Role.NEWCOMER);
        network.processes().onKeysMade(newcomers);
        if (recovery == null) {
            startInTurns(newcomers);
        } else {
            starter.accept(newcomers);
        }
        Epoch present = pending.epoch();
        Terms next = draft.charter().terms();
        enlargeHeaps(
                present.execution().seated().stream()
                        .filter(seat -> next.seat(seat).key().equals(present.keyOf(seat)))
                        .toList(),
                HeapRequirement.atMost(present, next));
        if (recovery != null) {
            starter.accept(LocalRecovery.stoppedOrderers(network, next));
            recovery.decide(
                    network,
                    draft,
                    new RecoverySteps(network.operator(), Instant.ofEpochMilli(deadlineMillis), progress));
        }
        boolean rekeysSelf = !next.members()
                .get(LocalNetwork.EXCHANGE)
                .equals(present.members().get(LocalNetwork.EXCHANGE));
        awaitHandover(draft.charter(), newcomers, rekeysSelf);
        if (rekeysSelf) {
            reconnect();
        }
        discard(roster.strays());
    }

    private void startInTurns(List<NodeHome> newcomers) throws TimeoutException {
        var turns = new StaggeredStart(newcomers.stream().map(NodeHome::seat).toList());
        while (true) {
            List<NodeId> due = turns.next(System.currentTimeMillis());
            if (!due.isEmpty()) {
                progress.accept("Starting the newcomers for " + due + ".");
                starter.accept(newcomers.stream()
                        .filter(home -> due.contains(home.seat()))
                        .toList());
            }
            if (turns.hasStartedAll()) {
                return;
            }
            if (System.currentTimeMillis() > deadlineMillis) {
                throw new TimeoutException("the time ran out while the newcomers were starting");
            }
            LockSupport.parkNanos(BETWEEN_TURNS.toNanos());
            network.statusOf(Role.NEWCOMER, turns.catchingUp()::contains, BETWEEN_TURNS).stream()
                    .filter(report -> report.isWorking() || report.isStopped())
                    .forEach(report -> turns.onCaughtUp(report.node()));
        }
    }

    private void reconnect() {
        network.closeOperator();
        var gateway = new LocalGateway(folder.dir());
        if (gateway.stop()) {
            progress.accept("Restarting the gateway with its new key.");
            gateway.start();
            gateway.awaitListening();
        }
    }

    /** A removed member's seat goes to the next member that stays. */
    private int ownerOf(NodeId seat, Set<String> removed) {
        List<Member> members = network.epoch().members();
        Committee layer = network.epoch().committee(seat.layer());
        return IntStream.iterate(usualOwnerOf(seat), member -> (member + 1) % members.size())
                .limit(members.size())
                .filter(member -> members.get(member).governs()
                        && !removed.contains(members.get(member).name())
                        && (member == usualOwnerOf(seat) || layer.seatsOf(member) < layer.faults()))
                .findFirst()
                .orElse(LocalNetwork.EXCHANGE);
    }

    /** A seat stays with the member that had it last. A new one goes to the next member, as at the founding. */
    private int usualOwnerOf(NodeId seat) {
        return network.epoch().history().reversed().stream()
                .map(epoch -> epoch.terms().seat(seat))
                .filter(held -> !held.isVacant())
                .map(Seat::member)
                .findFirst()
                .orElseGet(() ->
                        (network.genesis().seat(new NodeId(seat.layer(), 0)).member() + seat.index())
                                % NetworkPlan.MEMBERS);
    }

    private void createHome(Newcomer newcomer, byte[] seed, Directory pending) throws IOException {
        NodeHome home = roster.homeOf(newcomer.seat(), newcomer.address().key());
        Files.createDirectories(home.files().dataDir());
        DirectoryFile.write(home.directoryFile(), pending);
        home.configure(
                true,
                network.plan().indexed()
                        ? IndexMode.suggestedFor(
                                newcomer.seat(),
                                pending.amendment().orElseThrow().terms())
                        : IndexMode.OFF);
        KeyFile.create(home.files().keyFile(), seed);
        Folders.sync(home.dir());
    }

    /** A JVM's heap is fixed when it starts, and an executor signs <i>ready</i> only if its own is large enough for the charter. */
    private void enlargeHeaps(List<NodeId> staying, HeapRequirement needed) {
        for (NodeReport report : network.status(staying, ANSWER_TIME)) {
            NodeId executor = report.node();
            if (!needed.isMetBy(report.metrics().getOrDefault(ProcessStats.HEAP_LIMIT_METRIC, Long.MAX_VALUE))) {
                progress.accept("Restarting " + executor + " with a larger heap.");
                network.stop(List.of(executor));
                starter.accept(List.of(roster.holderOf(executor)));
                var _ = network.awaitReady(
                        List.of(executor), Duration.ofMillis(deadlineMillis - System.currentTimeMillis()));
            }
        }
    }

    /** Nodes tell a key that they have retired nothing more, so a command that replaces its own reads their folders. */
    private void awaitHandover(Charter charter, List<NodeHome> newcomers, boolean rekeysSelf) throws TimeoutException {
        long reportMillis = System.currentTimeMillis() + BETWEEN_REPORTS.toMillis();
        String awaited = "the opening block";
        while (network.epoch().number() < charter.epoch()) {
            if (System.currentTimeMillis() > deadlineMillis) {
                throw new TimeoutException("the time ran out while waiting for " + awaited);
            }
            if (System.currentTimeMillis() > reportMillis) {
                newcomers.forEach(this::requireRunning);
                awaited = awaited();
                progress.accept("Waiting for " + awaited + ".");
                reportMillis = System.currentTimeMillis() + BETWEEN_REPORTS.toMillis();
            }
            LockSupport.parkNanos(POLL.toNanos());
            roster.learn(network.operator().directory());
            if (rekeysSelf) {
                roster.learnFromNodes();
            }
        }
        roster.publish(network.operator().directory());
        if (!network.epoch().at(charter.epoch()).charterHash().equals(charter.hash())) {
            throw new SetupException(
                    "an earlier amendment has begun epoch %d, so this one cannot. Run the command again"
                            .formatted(charter.epoch()));
        }
    }

    private void requireRunning(NodeHome newcomer) {
        if (network.processes().of(newcomer).isEmpty()) {
            throw new SetupException("the newcomer for %s has stopped: %s%nIts log is %s."
                    .formatted(newcomer.seat(), NodeProcesses.lastLogLine(newcomer.log()), newcomer.log()));
        }
    }

    private String awaited() {
        List<AwaitedNode> nodes = AwaitedNode.allOf(
                roster.directory(), network.status(network.nodes(), ROUND_TIME), network.statusOf(Role.NEWCOMER));
        return nodes.isEmpty()
                ? "the opening block"
                : nodes.getFirst() + (nodes.size() == 1 ? "" : ", and for %d more".formatted(nodes.size() - 1));
    }

    /** This is the rule by which a leaver retires, but it also works for one that is down. */
    private boolean isComplete(Layer layer) {
        Epoch epoch = network.epoch();
        Committee committee = epoch.committee(layer);
        return NodeReport.memberships(network.status(committee.nodes(), ROUND_TIME)).stream()
                        .filter(told -> told.epoch() == epoch.number() && told.complete())
                        .count()
                >= committee.liveQuorum();
    }

    /** Only the log is kept. The data may be behind a link, if {@code up --data} moved it. */
    private void discard(List<NodeHome> homes) {
        network.processes().kill(homes);
        try {
            for (NodeHome home : homes) {
                Files.deleteIfExists(home.files().keyFile());
                if (Files.exists(home.files().dataDir())) {
                    Folders.delete(home.files().dataDir().toRealPath());
                }
                try (Stream<Path> rest = Files.list(home.dir())) {
                    for (Path path :
                            rest.filter(path -> !path.equals(home.log())).toList()) {
                        Folders.delete(path);
                    }
                }
            }
        } catch (IOException e) {
            throw new SetupException("cannot delete a retired node's folder: " + e, e);
        }
    }
}
