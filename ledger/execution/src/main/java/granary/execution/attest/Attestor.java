package granary.execution.attest;

import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Signs the state root at each height and compares it with the other executors' attestations, to form seals and detect
 * false roots. It never makes execution wait.
 *
 * <p>Only the present epoch's blocks are attested, and only by those who have a seat in it. The opening block is not, because
 * the epoch before has finalized it. A later seal covers whatever was passed over.
 */
public final class Attestor {
    /** For how many heights below its own an executor keeps attestations. */
    private static final int HEIGHTS_BEHIND = 256;
    /** For how many heights above its own an executor accepts attestations. */
    private static final int HEIGHTS_AHEAD = 1024;

    public interface Listener {
        /** Seals come in rising order of height, but may skip heights. */
        void sealed(SealedHead sealed);

        /** A quorum, and so at least one honest executor, signed this attestation, which differs from this node's. */
        void outvoted(Attestation theirs);
    }

    private final Host host;
    private final EvidenceStore evidenceStore;
    private final Listener listener;

    private final NavigableMap<Long, AttestationTally> tallies = new TreeMap<>();

    /** The peers that sent a bad signature. Ignoring them until the next tick bounds the checks that they can cause. */
    private final BitSet muted = new BitSet();

    private NodeIdentity identity;
    private @Nullable Seal lastSeal;
    private long height;
    private long heightAtLastTick;
    private long sealedHeight;

    public Attestor(NodeIdentity identity, Host host, EvidenceStore evidenceStore, Listener listener) {
        this.identity = identity;
        this.host = host;
        this.evidenceStore = evidenceStore;
        this.listener = listener;
    }

    public void enter(NodeIdentity next) {
        identity = next;
        lastSeal = null;
        muted.clear();
        reset();
    }

    /** The latest seal of the present epoch that has matched this node's own state. */
    public Optional<Seal> lastSeal() {
        return Optional.ofNullable(lastSeal);
    }

    /**
     * Signs the height that has just been reached. Call {@link #compareRoots} once whatever depends on a seal is ready for it.
     *
     * @param tipHeight the chain's tip. An attestation far below it is not broadcast, because the peers would drop it
     * @return null if this node does not attest that block
     */
    public @Nullable Signed<Attestation> attest(
            LedgerHead head, @Nullable VoteCertificate finalization, long tipHeight) {
        height = head.height();
        tallies.headMap(height - HEIGHTS_BEHIND).clear();
        if (head.header().epoch() != identity.epoch().number() || head.header().isOpening()) {
            return null;
        }
        Attestation statement = head.attestation();
        Signed<Attestation> signed = identity.isSeated() ? identity.signed(statement) : null;
        AttestationTally tally = tallies.computeIfAbsent(height, _ -> new AttestationTally());
        tally.own = new AttestationTally.Own(head, statement, signed, finalization);
        if (signed == null) {
            return null;
        }
        tally.unchecked.put(signed.signer(), signed);
        if (tipHeight - height <= HEIGHTS_BEHIND) {
            host.network().sendToAll(Audience.of(identity, host.membership()), new ExecutionMessage.Attested(signed));
        }
        return signed;
    }

    public void receive(NodeId sender, Signed<Attestation> attestation) {
        long itsHeight = attestation.statement().height();
        if (attestation.signer() != sender.index()) {
            host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        } else if (!muted.get(sender.index())
                && itsHeight >= height - HEIGHTS_BEHIND
                && itsHeight <= height + HEIGHTS_AHEAD) {
            AttestationTally tally = tallies.computeIfAbsent(itsHeight, _ -> new AttestationTally());
            Signed<Attestation> first = tally.attestationOf(sender.index());
            if (first != null && first.statement().conflictsWith(attestation.statement())) {
                accuse(sender, new Evidence.ConflictingRoots(first, attestation), Fault.EQUIVOCATION);
            }
            if (!tally.checked.containsKey(sender.index())) {
                tally.unchecked.put(sender.index(), attestation);
                compareRoots(itsHeight);
            }
        }
    }

    public void resend(Peer asker, long wantedHeight) {
        AttestationTally tally = tallies.get(wantedHeight);
        Signed<Attestation> signed = tally == null || tally.own == null ? null : tally.own.signed();
        if (signed != null && host.network().hasRoom(asker)) {
            host.network().send(asker, new ExecutionMessage.Attested(signed));
        }
    }

    /** Requests attestations again if this node has spent a whole tick at one height without a quorum. */
    public void tick() {
        muted.clear();
        AttestationTally tally = tallies.get(height);
        if (height == heightAtLastTick && tally != null && tally.own != null && tally.witnesses == null) {
            List<NodeId> unheard = identity.others(Layer.EXECUTION).stream()
                    .filter(peer -> !tally.checked.containsKey(peer.index()))
                    .toList();
            host.network().sendToAll(unheard, new ExecutionMessage.AttestationRequest(height));
        }
        heightAtLastTick = height;
    }

    /** Forgets everything, because the ledger is being replaced. */
    public void reset() {
        tallies.clear();
        sealedHeight = 0;
    }

    public void compareRoots(long atHeight) {
        AttestationTally tally = tallies.get(atHeight);
        int quorum = identity.epoch().execution().quorum();
        if (tally == null || tally.own == null || tally.attesters() < quorum) {
            return;
        }
        AttestationTally.Own own = tally.own;
        Attestation ours = own.statement();
        for (Signed<Attestation> attestation : List.copyOf(tally.unchecked.values())) {
            boolean agrees = attestation.statement().equals(ours);
            if ((!agrees || tally.checkedFor(ours) < quorum)
                    && check(tally, attestation)
                    && !agrees
                    && tally.checkedFor(attestation.statement()) >= quorum) {
                listener.outvoted(attestation.statement());
                return;
            }
        }
        if (tally.witnesses == null) {
            identity.verifier()
                    .execution()
                    .gather(ours, tally.checked.values())
                    .ifPresent(witnesses -> agreed(tally, own, witnesses));
        }
        if (tally.witnesses != null) {
            accuseDissenters(tally, ours, tally.witnesses);
        }
    }

    private boolean check(AttestationTally tally, Signed<Attestation> attestation) {
        tally.unchecked.remove(attestation.signer());
        return switch (identity.verifier().execution().attestation(attestation)) {
            case Verified<Signed<Attestation>> verified -> {
                tally.checked.put(attestation.signer(), verified);
                yield true;
            }
            case Rejected<Signed<Attestation>>(Fault fault) -> {
                mute(NodeId.execution(attestation.signer()), fault);
                yield false;
            }
        };
    }

    private void agreed(AttestationTally tally, AttestationTally.Own own, CommitteeSignatures witnesses) {
        tally.witnesses = witnesses;
        LedgerHead head = own.head();
        VoteCertificate finalization = own.finalization();
        if (finalization != null && head.height() > sealedHeight) {
            sealedHeight = head.height();
            lastSeal = Seal.of(head.header(), own.statement(), witnesses, finalization, head.state());
            listener.sealed(new SealedHead(lastSeal, head));
        }
    }

    private void accuseDissenters(AttestationTally tally, Attestation truth, CommitteeSignatures witnesses) {
        tally.checked.forEach((signer, attestation) -> {
            if (!attestation.value().statement().equals(truth) && !tally.accused.get(signer)) {
                tally.accused.set(signer);
                accuse(
                        NodeId.execution(signer),
                        new Evidence.FalseRoot(attestation.value(), truth, witnesses),
                        Fault.FALSE_ROOT);
            }
        });
    }

    private void accuse(NodeId accused, Evidence evidence, Fault fault) {
        if (evidenceStore.has(accused, evidence.getClass())) {
            host.monitor().blame(accused, fault);
        } else if (identity.verifier().evidence(evidence) instanceof Verified<Evidence> verified) {
            host.monitor().blame(accused, fault);
            evidenceStore.keep(verified);
        } else {
            mute(accused, Fault.BAD_SIGNATURE);
        }
    }

    private void mute(NodeId peer, Fault fault) {
        muted.set(peer.index());
        host.monitor().blame(peer, fault);
    }
}
