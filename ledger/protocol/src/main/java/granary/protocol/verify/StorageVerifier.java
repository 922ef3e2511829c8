package granary.protocol.verify;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies batch headers, holders' acknowledgements and availability certificates. It needs no transaction bytes, so
 * the ordering layer can use it. A header is judged under the epoch that it names. Acknowledgements and certificates must be
 * of this verifier's epoch.
 */
public final class StorageVerifier {
    private final Epoch epoch;
    private final SignatureScheme scheme;
    private final CommitteeVerifier storage;

    StorageVerifier(Epoch epoch, SignatureScheme scheme) {
        this.epoch = epoch;
        this.scheme = scheme;
        storage = new CommitteeVerifier(epoch, epoch.storage(), scheme);
    }

    public Verdict<SignedHeader> header(SignedHeader signed) {
        return headers(List.of(signed)).getFirst();
    }

    /** Returns a verdict on each header, in order. It costs one batch verification, unless a header is forged. */
    public List<Verdict<SignedHeader>> headers(List<SignedHeader> headers) {
        boolean jointHolds = scheme.verifyAll(headers.stream()
                .filter(signed -> faultInForm(signed.header()) == null)
                .map(this::claimOf)
                .toList());
        return headers.stream()
                .map(signed -> {
                    Fault fault = faultInForm(signed.header());
                    boolean forged = fault == null && !jointHolds && !scheme.verifyAll(List.of(claimOf(signed)));
                    return Verified.unless(forged ? Fault.BAD_SIGNATURE : fault, signed);
                })
                .toList();
    }

    /**
     * Returns a verdict on each holder's {@linkplain Acknowledgement#held promise}, which must have come over that
     * holder's own link.
     */
    public List<Verdict<Signed<Signable>>> holders(List<Signed<Signable>> promises, KnownForgers forgers) {
        return storage.each(promises, forgers);
    }

    /** A certificate stands or falls as a whole. Every signature must be valid, also one that no batch needs. */
    public Verdict<AvailabilityCertificate> certificate(AvailabilityCertificate certificate) {
        return Verified.unless(faultIn(certificate), certificate);
    }

    private @Nullable Fault faultIn(AvailabilityCertificate certificate) {
        if (certificate.isOversized(epoch.storage())) {
            return Fault.MALFORMED;
        }
        if (certificate.weight() > Block.maxWeight(epoch.capacity())) {
            return Fault.MALFORMED;
        }
        List<Hash> table = certificate.table();
        if (Set.copyOf(table).size() != table.size()) {
            return Fault.MALFORMED;
        }
        var claims = new ArrayList<SignatureClaim>();
        for (SignedHeader signed : certificate.batches()) {
            Fault fault =
                    signed.header().epochNumber() == epoch.number() ? faultInForm(signed.header()) : Fault.WRONG_EPOCH;
            if (fault != null) {
                return fault;
            }
            claims.add(claimOf(signed));
        }
        for (AvailabilityCertificate.Group group : certificate.groups()) {
            if (group.names().size() > Acknowledgement.MAX_BATCHES && epoch.version() < ProtocolVersions.THIRD) {
                return Fault.MALFORMED;
            }
            if (!epoch.storage().has(group.holders().entries().getLast().signer())) {
                return Fault.UNKNOWN_SIGNER;
            }
            Signable held =
                    Acknowledgement.held(group.names().stream().map(table::get).toList());
            claims.addAll(storage.claims(held, group.holders().entries()));
        }
        int quorum = epoch.storage().quorum();
        if (certificate.certified().stream().anyMatch(batch -> batch.holders().size() < quorum)) {
            return Fault.TOO_FEW_SIGNATURES;
        }
        return scheme.verifyAll(claims) ? null : Fault.BAD_SIGNATURE;
    }

    private @Nullable Fault faultInForm(BatchHeader header) {
        if (!epoch.knows(header.epochNumber())) {
            return Fault.UNKNOWN_EPOCH;
        }
        if (!epoch.at(header.epochNumber()).hasLane(header.disperser())) {
            return Fault.UNKNOWN_SIGNER;
        }
        return header.expiryMillis() - header.cutMillis() > epoch.timing().batchLifetimeMillis()
                ? Fault.BAD_LIFETIME
                : null;
    }

    private SignatureClaim claimOf(SignedHeader signed) {
        BatchHeader header = signed.header();
        Epoch own = epoch.at(header.epochNumber());
        var message = Bytes.wrap(own.bytesToSign(SignedHeader.cut(header.id())));
        return new SignatureClaim(own.keyOf(header.disperser()), message, signed.signature());
    }
}
