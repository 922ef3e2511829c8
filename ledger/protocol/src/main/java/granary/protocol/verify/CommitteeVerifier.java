package granary.protocol.verify;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Verifies single signatures and quorum certificates against one committee. Each method returns the fault that it
 * found, or null.
 */
record CommitteeVerifier(Epoch epoch, Committee committee, SignatureScheme scheme) {
    CommitteeVerifier(Epoch epoch, Layer layer, SignatureScheme scheme) {
        this(epoch, epoch.committee(layer), scheme);
    }

    /** Returns the verifier of the same layer in a known epoch. */
    CommitteeVerifier at(long number) {
        return number == epoch.number() ? this : new CommitteeVerifier(epoch.at(number), committee.layer(), scheme);
    }

    @Nullable
    Fault one(Signable statement, int signer, Signature signature) {
        if (!committee.has(signer)) {
            return Fault.UNKNOWN_SIGNER;
        }
        boolean valid = scheme.verify(committee.key(signer), epoch.bytesToSign(statement), signature);
        return valid ? null : Fault.BAD_SIGNATURE;
    }

    <S extends Signable> Verdict<Signed<S>> signed(Signed<S> signed) {
        return Verified.unless(one(signed.statement(), signed.signer(), signed.signature()), signed);
    }

    /**
     * Returns a verdict on each value, in order. It costs one batch verification, unless a signer forges for the first
     * time.
     */
    <S extends Signable> List<Verdict<Signed<S>>> each(List<Signed<S>> statements, KnownForgers forgers) {
        var joint = new BitSet();
        var claims = new ArrayList<SignatureClaim>();
        for (int i = 0; i < statements.size(); i++) {
            Signed<S> signed = statements.get(i);
            if (committee.has(signed.signer()) && !forgers.has(signed.signer())) {
                var message = Bytes.wrap(epoch.bytesToSign(signed.statement()));
                claims.add(new SignatureClaim(committee.key(signed.signer()), message, signed.signature()));
                joint.set(i);
            }
        }
        boolean jointHolds = scheme.verifyAll(claims);
        var verdicts = new ArrayList<Verdict<Signed<S>>>();
        for (int i = 0; i < statements.size(); i++) {
            Signed<S> signed = statements.get(i);
            Verdict<Signed<S>> verdict = jointHolds && joint.get(i) ? new Verified<>(signed) : signed(signed);
            if (joint.get(i) && !verdict.holds()) {
                forgers.add(signed.signer());
            }
            verdicts.add(verdict);
        }
        return verdicts;
    }

    /**
     * Every signature must be valid, also those beyond the quorum, so that a certificate never names a node that did
     * not sign.
     */
    @Nullable
    Fault quorum(Signable statement, CommitteeSignatures signatures) {
        return atLeast(committee.quorum(), statement, signatures);
    }

    @Nullable
    Fault atLeast(int needed, Signable statement, CommitteeSignatures signatures) {
        if (signatures.count() < needed) {
            return Fault.TOO_FEW_SIGNATURES;
        }
        if (!committee.has(signatures.entries().getLast().signer())) {
            return Fault.UNKNOWN_SIGNER;
        }
        return scheme.verifyAll(claims(statement, signatures.entries())) ? null : Fault.BAD_SIGNATURE;
    }

    /** The signers must be in the committee. */
    List<SignatureClaim> claims(Signable statement, List<CommitteeSignatures.Entry> entries) {
        var message = Bytes.wrap(epoch.bytesToSign(statement));
        return entries.stream()
                .map(entry -> new SignatureClaim(committee.key(entry.signer()), message, entry.signature()))
                .toList();
    }

    /** Builds a quorum from verified signatures, or returns empty while they are too few. */
    <S extends Signable> Optional<CommitteeSignatures> gather(S statement, Collection<Verified<Signed<S>>> candidates) {
        return gather(committee.quorum(), statement, candidates);
    }

    <S extends Signable> Optional<CommitteeSignatures> gather(
            int needed, S statement, Collection<Verified<Signed<S>>> candidates) {
        var bySigner = new TreeMap<Integer, Signature>();
        for (Verified<Signed<S>> candidate : candidates) {
            Signed<S> signed = candidate.value();
            if (bySigner.size() < needed && signed.statement().equals(statement)) {
                bySigner.put(signed.signer(), signed.signature());
            }
        }
        return bySigner.size() == needed ? Optional.of(CommitteeSignatures.of(bySigner)) : Optional.empty();
    }
}
