package granary.protocol.verify;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Claim;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks what storage nodes sign. It needs no transaction bytes, so the ordering layer can use it. */
public final class StorageVerifier {
    private final CommitteeCheck storage;
    private final long batchLifetimeMillis;

    StorageVerifier(Genesis genesis, SignatureScheme scheme) {
        storage = new CommitteeCheck(genesis, genesis.storage(), scheme);
        batchLifetimeMillis = genesis.timing().batchLifetimeMillis();
    }

    public Verdict<SignedHeader> header(SignedHeader signed) {
        return Verified.unless(faultIn(signed), signed);
    }

    /** Checks one holder's promise to keep its piece of a batch. */
    public Verdict<Signature> holder(Hash batch, int signer, Signature signature) {
        return Verified.unless(storage.one(AvailabilityCertificate.held(batch), signer, signature), signature);
    }

    /** A verdict on each holder's {@linkplain AvailabilityCertificate#held promise}, taken from its own link. */
    public List<Verdict<Signed<Statement>>> holders(List<Signed<Statement>> promises, Forgers forgers) {
        return storage.each(promises, forgers);
    }

    public Verdict<AvailabilityCertificate> certificate(AvailabilityCertificate certificate) {
        Fault fault = faultIn(certificate.signedHeader());
        if (fault == null) {
            fault = storage.quorum(AvailabilityCertificate.held(certificate.batch()), certificate.holders());
        }
        return Verified.unless(fault, certificate);
    }

    /** One joint check, which is cheaper than one each, and does not say which certificate is bad. */
    public Optional<List<Verified<AvailabilityCertificate>>> allOrNone(List<AvailabilityCertificate> certificates) {
        var claims = new ArrayList<Claim>();
        for (AvailabilityCertificate certificate : certificates) {
            BatchHeader header = certificate.header();
            if (livesTooLong(header)
                    || !storage.committee().has(header.disperser())
                    || storage.faultInSigners(certificate.holders()) != null) {
                return Optional.empty();
            }
            Hash batch = header.id();
            var cut = new Signatures.Entry(
                    header.disperser(), certificate.signedHeader().signature());
            claims.addAll(storage.claims(SignedHeader.cut(batch), List.of(cut)));
            claims.addAll(storage.claims(
                    AvailabilityCertificate.held(batch), certificate.holders().entries()));
        }
        return storage.scheme().verifyAll(claims)
                ? Optional.of(certificates.stream().map(Verified::new).toList())
                : Optional.empty();
    }

    private boolean livesTooLong(BatchHeader header) {
        return header.expiryMillis() - header.cutMillis() > batchLifetimeMillis;
    }

    private @Nullable Fault faultIn(SignedHeader signed) {
        BatchHeader header = signed.header();
        if (livesTooLong(header)) {
            return Fault.BAD_LIFETIME;
        }
        return storage.one(SignedHeader.cut(header.id()), header.disperser(), signed.signature());
    }
}
