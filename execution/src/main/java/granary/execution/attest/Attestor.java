package granary.execution.attest;

import granary.execution.ledger.Head;
import granary.execution.ledger.SealedHead;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Signatures;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.state.Attestation;
import granary.protocol.state.Seal;
import granary.protocol.verify.ExecutionVerifier;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Signs each height, hears the other executors, and draws the conclusions. It never makes execution wait. */
public final class Attestor {
    private static final int HEIGHTS_BEHIND = 256;
    private static final int HEIGHTS_AHEAD = 1024;

    public interface Listener {
        /** Seals come in rising order of height, but may skip heights. */
        void sealed(SealedHead sealed);

        /** A quorum, and so at least one honest executor, signed this where we signed something else. */
        void outvoted(Attestation theirs);
    }

    private final Identity identity;
    private final Host host;
    private final EvidenceLocker locker;
    private final Listener listener;
    private final ExecutionVerifier verifier;
    private final List<NodeId> peers;
    private final int quorum;
    private final NavigableMap<Long, Tally> tallies = new TreeMap<>();

    /** Those that sent a bad signature. They are ignored until the next tick, which bounds what they can make us check. */
    private final BitSet muted = new BitSet();

    private long height;
    private long heightAtLastTick;
    private long sealedHeight;

    public Attestor(Identity identity, Host host, EvidenceLocker locker, Listener listener) {
        this.identity = identity;
        this.host = host;
        this.locker = locker;
        this.listener = listener;
        verifier = identity.verifier().execution();
        peers = identity.genesis().execution().nodesExcept(identity.self());
        quorum = identity.genesis().execution().quorum();
    }

    /**
     * Signs the height that has just been reached. Call {@link #judge} once whatever depends on a seal is ready for it.
     *
     * @param tipHeight the others are told only of heights near enough to it for them to care
     */
    public Signed<Attestation> attest(Head head, @Nullable VoteCertificate finalization, long tipHeight) {
        height = head.height();
        tallies.headMap(height - HEIGHTS_BEHIND).clear();
        Signed<Attestation> signed = identity.signed(head.attestation());
        Tally tally = tallies.computeIfAbsent(height, _ -> new Tally());
        tally.own = new Tally.Own(head, signed, finalization);
        tally.unchecked.put(signed.signer(), signed);
        if (tipHeight - height <= HEIGHTS_BEHIND) {
            host.network().sendToAll(peers, new ExecutionMessage.Attested(signed));
        }
        return signed;
    }

    public void receive(NodeId sender, Signed<Attestation> word) {
        long itsHeight = word.statement().height();
        if (word.signer() != sender.index()) {
            host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        } else if (!muted.get(sender.index())
                && itsHeight >= height - HEIGHTS_BEHIND
                && itsHeight <= height + HEIGHTS_AHEAD) {
            Tally tally = tallies.computeIfAbsent(itsHeight, _ -> new Tally());
            Signed<Attestation> first = tally.wordOf(sender.index());
            if (first != null && first.statement().conflictsWith(word.statement())) {
                accuse(sender, new Evidence.ConflictingRoots(first, word), Fault.EQUIVOCATION);
            }
            if (!tally.checked.containsKey(sender.index())) {
                tally.unchecked.put(sender.index(), word);
                judge(itsHeight);
            }
        }
    }

    public void resend(NodeId asker, long wantedHeight) {
        Tally tally = tallies.get(wantedHeight);
        if (tally != null && tally.own != null && host.network().hasRoom(asker)) {
            host.network().send(asker, new ExecutionMessage.Attested(tally.own.signed()));
        }
    }

    /** If we have stood at one height for a whole tick without a quorum, attestations may have been lost. */
    public void tick() {
        muted.clear();
        Tally tally = tallies.get(height);
        if (height == heightAtLastTick && tally != null && tally.own != null && tally.witnesses == null) {
            List<NodeId> unheard = peers.stream()
                    .filter(peer -> !tally.checked.containsKey(peer.index()))
                    .toList();
            host.network().sendToAll(unheard, new ExecutionMessage.AttestationRequest(height));
        }
        heightAtLastTick = height;
    }

    /** How many others have spoken of the height before ours, and so seem to be keeping up. */
    public int peersKeepingUp() {
        Tally tally = tallies.get(height - 1);
        return tally == null ? 0 : tally.voices() - 1;
    }

    /** Forgets everything, because the ledger is being replaced. */
    public void reset() {
        tallies.clear();
        sealedHeight = 0;
    }

    public void judge(long atHeight) {
        Tally tally = tallies.get(atHeight);
        if (tally == null || tally.own == null || tally.voices() < quorum) {
            return;
        }
        Tally.Own own = tally.own;
        Attestation ours = own.signed().statement();
        for (Signed<Attestation> word : List.copyOf(tally.unchecked.values())) {
            boolean agrees = word.statement().equals(ours);
            if ((!agrees || tally.checkedFor(ours) < quorum)
                    && check(tally, word)
                    && !agrees
                    && tally.checkedFor(word.statement()) >= quorum) {
                listener.outvoted(word.statement());
                return;
            }
        }
        if (tally.witnesses == null) {
            verifier.gather(ours, tally.checked.values()).ifPresent(witnesses -> agreed(tally, own, witnesses));
        }
        if (tally.witnesses != null) {
            accuseDissenters(tally, ours, tally.witnesses);
        }
    }

    private boolean check(Tally tally, Signed<Attestation> word) {
        tally.unchecked.remove(word.signer());
        return switch (verifier.attestation(word)) {
            case Verified<Signed<Attestation>> verified -> {
                tally.checked.put(word.signer(), verified);
                yield true;
            }
            case Rejected<Signed<Attestation>>(Fault fault) -> {
                mute(NodeId.execution(word.signer()), fault);
                yield false;
            }
        };
    }

    private void agreed(Tally tally, Tally.Own own, Signatures witnesses) {
        tally.witnesses = witnesses;
        Head head = own.head();
        VoteCertificate finalization = own.finalization();
        if (finalization != null && head.height() > sealedHeight) {
            sealedHeight = head.height();
            listener.sealed(
                    new SealedHead(new Seal(own.signed().statement(), witnesses, finalization, head.state()), head));
        }
    }

    private void accuseDissenters(Tally tally, Attestation truth, Signatures witnesses) {
        tally.checked.forEach((signer, word) -> {
            if (!word.value().statement().equals(truth) && !tally.accused.get(signer)) {
                tally.accused.set(signer);
                accuse(
                        NodeId.execution(signer),
                        new Evidence.FalseRoot(word.value(), truth, witnesses),
                        Fault.FALSE_ROOT);
            }
        });
    }

    private void accuse(NodeId accused, Evidence evidence, Fault fault) {
        if (locker.has(accused, evidence.getClass())) {
            host.monitor().blame(accused, fault);
        } else if (identity.verifier().evidence(evidence) instanceof Verified<Evidence> verified) {
            host.monitor().blame(accused, fault);
            locker.keep(verified);
        } else {
            mute(accused, Fault.BAD_SIGNATURE);
        }
    }

    private void mute(NodeId peer, Fault fault) {
        muted.set(peer.index());
        host.monitor().blame(peer, fault);
    }
}
