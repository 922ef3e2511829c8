package granary.protocol.membership;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Signed;
import granary.protocol.message.MembershipMessage.Amend;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.MembershipStatus.KnownAmendment;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Monitor;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A node's membership machine. It takes amendments, signs and gathers <i>ready</i>, makes the handover, and retires a leaver. */
public final class NodeMembership extends MembershipMachine {
    /** How often a node looks whether it is ready, complete or retired, from the first change of epoch on. */
    private static final long REVIEW_MILLIS = 100;

    /** How often it looks on a crowded machine, where looking took an eighth of a holder's main thread. */
    private static final long CROWDED_REVIEW_MILLIS = 500;

    private static final String MISLED =
            "it has taken a false handover from retired keys, and cannot follow. See 'rival-handover' in the runbook";

    private final Disk disk;
    private final AmendmentPool amendments;
    private final RecoveryGate recoveries;
    private final Optional<SignedAddress> ownAddress;
    private final NodeMachine layer;
    private NodeIdentity identity;
    private HandoverAssembly assembly;
    private @Nullable ReadyTally ready;
    private @Nullable Signed<OpeningEcho> ownEcho;
    private String obstacle = "";
    private boolean complete;
    private boolean relieved;
    private boolean wasEnactable;
    private boolean reviewDue;

    /** The epoch whose handover has proved false, if any has. */
    private long refutedEpoch = -1;

    /** Stands in for the layer of a node whose key had retired before it started. */
    private static final class NoLayer implements NodeMachine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}

        @Override
        public NodeStatus status() {
            return new NodeStatus(NodeStatus.State.HALTED, 0, "its key has retired");
        }
    }

    /** A layer that judges its peers by a false handover would blame the honest ones. */
    private final class LayerMonitor implements Monitor {
        @Override
        public void count(String name, long amount) {
            host.monitor().count(name, amount);
        }

        @Override
        public void gauge(String name, long value) {
            host.monitor().gauge(name, value);
        }

        @Override
        public void warn(String sentence) {
            host.monitor().warn(sentence);
        }

        @Override
        public void time(String stage, long millis) {
            host.monitor().time(stage, millis);
        }

        @Override
        public void blame(Peer peer, Fault fault) {
            if (!isMisled()) {
                host.monitor().blame(peer, fault);
            }
        }
    }

    /** @param node gives the key and its seat. The epoch and the role follow from the directory */
    public NodeMembership(
            NodeIdentity node,
            Host host,
            Disk disk,
            DirectoryHost store,
            BiFunction<NodeIdentity, Host, NodeMachine> factory) {
        this(
                node,
                host,
                disk,
                store,
                DiskMembership.merged(store.found(), disk, host.clock().wallMillis()),
                factory);
    }

    private NodeMembership(
            NodeIdentity node,
            Host host,
            Disk disk,
            DirectoryHost store,
            Directory directory,
            BiFunction<NodeIdentity, Host, NodeMachine> factory) {
        super(host, store, new Roster(directory, node.signer().publicKey()));
        this.disk = disk;
        ownAddress = directory.signedAddressOf(node.signer().publicKey());
        amendments = new AmendmentPool(host);
        recoveries = new RecoveryGate(host);
        identity = as(node, directory.verifier());
        assembly = new HandoverAssembly(identity.verifier(), host.monitor());
        DiskMembership.note(disk, identity, directory);
        layer = identity.role() == Role.RETIRED
                ? new NoLayer()
                : factory.apply(identity, host.with(this).with(new LayerMonitor()));
    }

    public NodeIdentity identity() {
        return identity;
    }

    /** A leaver is retired only for as long as enough of its successors say that they are complete. */
    public Role role() {
        return relieved && successorsAreComplete() ? Role.RETIRED : identity.role();
    }

    public NodeStatus status() {
        NodeStatus status = layer.status();
        return isMisled() ? new NodeStatus(NodeStatus.State.HALTED, status.height(), MISLED) : status;
    }

    public MembershipStatus report() {
        var known = new ArrayList<KnownAmendment>();
        Optional<Charter> next = pending().map(Amendment::charter);
        pending().ifPresent(amendment -> known.add(KnownAmendment.of(amendment, true)));
        amendments.remembered().stream()
                .filter(amendment -> !next.equals(Optional.of(amendment.charter())))
                .forEach(amendment -> known.add(KnownAmendment.of(amendment, false)));
        boolean holdsAll = complete || (identity.isSeated() && epoch().number() == Epoch.FIRST_EPOCH);
        return new MembershipStatus(
                identity.signer().publicKey(),
                epoch().number(),
                epoch().version(),
                ProtocolVersions.newest(),
                role(),
                holdsAll,
                known,
                awaited(),
                obstacle);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (message instanceof Amend amend && sender instanceof ClientId member) {
            learn(amendments.onAmend(member, amend, newest()));
            amendments.answerBy(directory());
        } else if (recoveries.admits(sender, message, identity.verifier())) {
            super.receive(sender, message);
        }
    }

    @Override
    public Optional<Enactment> enactable(long blockTimeMillis) {
        ReadyTally tally = ready;
        return tally == null
                ? Optional.empty()
                : pending()
                        .filter(amendment -> amendment.charter().equals(tally.charter())
                                && blockTimeMillis <= amendment.charter().deadlineMillis())
                        .map(amendment -> new Enactment(amendment, tally.at(blockTimeMillis)))
                        .filter(enactment -> enactment
                                .ready()
                                .suffice(epoch().terms(), enactment.amendment().terms()));
    }

    @Override
    public void finalized(Block opening, VoteCertificate finalization) {
        if (assembly.onDecided(opening, new Decision.Ordered(finalization))) {
            assemble();
        }
    }

    @Override
    public void echo(Block opening, Decision decision) {
        if (assembly.onDecided(opening, decision)
                && identity.isSeated()
                && (ownEcho == null || ownEcho.statement().round() < decision.round())) {
            ownEcho = identity.signed(new OpeningEcho(decision.round(), opening.digest()));
            assembly.onEcho(identity.self(), ownEcho);
            publish();
        }
        assemble();
    }

    @Override
    Machine inner() {
        return layer;
    }

    @Override
    void enterInner(Epoch epoch) {
        identity = as(identity, directory().verifier().at(epoch.number()));
        assembly = new HandoverAssembly(identity.verifier(), host.monitor());
        ready = null;
        ownEcho = null;
        complete = false;
        DiskMembership.note(disk, identity, directory());
        if (identity.role() != Role.RETIRED) {
            layer.enter(identity);
        }
    }

    @Override
    Notice ownNotice() {
        return new Notice(
                epoch().number(), directory().hash(), complete, ready == null ? List.of() : ready.own(), ownEcho);
    }

    /** Its layer has stored the false block, and cannot enter an epoch twice. */
    @Override
    void onRefuted(Directory truth) {
        refutedEpoch = newest().epoch().number();
    }

    @Override
    void onDirectory() {
        learn(amendments.catchUpWith(newest()));
        amendments.answerBy(directory());
        // Directories drop a newcomer's address when its amendment is overtaken, and that amendment may still be
        // enacted.
        ownAddress.ifPresent(address -> learn(newest().with(address)));
        notices.forEach(this::onNotice);
        review();
    }

    @Override
    void onNotice(Peer sender, Notice notice) {
        Signed<OpeningEcho> echo = notice.echo();
        if (echo != null
                && notice.epoch() == epoch().number()
                && sender instanceof NodeId node
                && node.layer() == Layer.EXECUTION) {
            assembly.onEcho(node, echo);
            assemble();
        }
    }

    private static NodeIdentity as(NodeIdentity node, Verifier verifier) {
        Epoch epoch = verifier.epoch();
        ProtocolVersions.require(epoch);
        return node.in(verifier, Role.of(node.signer().publicKey(), node.self(), epoch));
    }

    private boolean isMisled() {
        return refutedEpoch == epoch().number();
    }

    private void assemble() {
        if (newest().epoch().number() == epoch().number()) {
            assembly.next().ifPresent(next -> learn(newest().with(next)));
        }
    }

    private void review() {
        boolean reportsCompletion = identity.isSeated() && epoch().number() > Epoch.FIRST_EPOCH;
        boolean hasLeft = identity.role() == Role.LEAVER;
        complete = reportsCompletion && layer.isComplete();
        relieved = hasLeft && successorsAreComplete();
        reviewReadiness();
        publish();
        boolean isEnactable = identity.self().layer() == Layer.ORDERING
                && enactable(host.clock().wallMillis()).isPresent();
        if (isEnactable && !wasEnactable) {
            layer.onEnactable();
        }
        wasEnactable = isEnactable;
        if (!reviewDue
                && (reportsCompletion || hasLeft || directory().amendment().isPresent())) {
            reviewDue = true;
            host.clock().after(host.workers().isCrowded() ? CROWDED_REVIEW_MILLIS : REVIEW_MILLIS, () -> {
                reviewDue = false;
                review();
            });
        }
    }

    private void reviewReadiness() {
        Charter charter = pending().map(Amendment::charter).orElse(null);
        obstacle = role() == Role.NEWCOMER ? "no pending amendment gives it this seat" : "";
        if (charter == null) {
            ready = null;
            return;
        }
        ReadyTally tally =
                ready != null && ready.charter().equals(charter) ? ready : new ReadyTally(charter, identity.verifier());
        ready = tally;
        PublicKey key = identity.signer().publicKey();
        if (charter.terms().seat(identity.self()).key().equals(key)) {
            obstacle = directory().addressOf(key).isEmpty()
                    ? "it has not signed an address"
                    : lackOf(charter.terms().version())
                            .or(() -> layer.obstacleTo(charter))
                            .or(() -> tally.missingLinks(roster(), host.network()))
                            .orElse("");
            if (obstacle.isEmpty()) {
                tally.sign(identity, host.clock().wallMillis());
            }
        }
        tally.review(identity.self(), notices, roster());
    }

    private static Optional<String> lackOf(int version) {
        return ProtocolVersions.runs(version)
                ? Optional.empty()
                : Optional.of("its release lacks version " + version + " of the protocol");
    }

    private List<NodeId> awaited() {
        if (ready == null) {
            return List.of();
        }
        ReadySignatures signatures = ready.at(host.clock().wallMillis());
        return ready.charter().terms().seated().stream()
                .filter(seat -> !signatures.has(seat))
                .toList();
    }

    private boolean successorsAreComplete() {
        Committee committee = epoch().committee(identity.self().layer());
        return committee.nodes().stream()
                        .map(notices::get)
                        .filter(notice -> notice != null && notice.epoch() == epoch().number() && notice.complete())
                        .count()
                >= committee.liveQuorum();
    }
}
