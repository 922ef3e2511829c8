package granary.protocol.verify;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import java.util.List;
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

    private @Nullable Fault faultIn(SignedHeader signed) {
        BatchHeader header = signed.header();
        if (header.expiryMillis() - header.cutMillis() > batchLifetimeMillis) {
            return Fault.BAD_LIFETIME;
        }
        return storage.one(SignedHeader.cut(header.id()), header.disperser(), signed.signature());
    }
}
