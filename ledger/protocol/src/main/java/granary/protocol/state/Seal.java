package granary.protocol.state;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * The proof that a block is final and of the state after it: ordering's finalization, and matching attestations from
 * more than a third of the executors. Every proof that a client accepts leads to a seal.
 *
 * @param header the block's, by which the orderers too vouch for its height and time. A seal of the first epoch has none
 */
public record Seal(
        Attestation attestation,
        CommitteeSignatures executors,
        VoteCertificate finalization,
        StateSummary state,
        @Nullable BlockHeader header)
        implements Encodable {
    public Seal {
        MalformedException.require(
                (header == null) == (finalization.epoch() == Epoch.FIRST_EPOCH),
                "a seal has a header exactly if it is of a later epoch than the first");
    }

    /** Creates a seal of the first epoch. */
    public Seal(
            Attestation attestation, CommitteeSignatures executors, VoteCertificate finalization, StateSummary state) {
        this(attestation, executors, finalization, state, null);
    }

    /** Creates a seal of any epoch. */
    public static Seal of(
            BlockHeader header,
            Attestation attestation,
            CommitteeSignatures executors,
            VoteCertificate finalization,
            StateSummary state) {
        return new Seal(
                attestation, executors, finalization, state, finalization.epoch() == Epoch.FIRST_EPOCH ? null : header);
    }

    public static Seal read(LayoutReader in) {
        Attestation attestation = Attestation.read(in);
        CommitteeSignatures executors = CommitteeSignatures.read(in);
        VoteCertificate finalization = VoteCertificate.read(in);
        return new Seal(
                attestation,
                executors,
                finalization,
                StateSummary.read(in),
                finalization.epoch() == Epoch.FIRST_EPOCH ? null : BlockHeader.read(in));
    }

    /** The number of the epoch whose committees signed it. */
    public long epoch() {
        return finalization.epoch();
    }

    public long height() {
        return attestation.height();
    }

    public long timeMillis() {
        return attestation.timeMillis();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(attestation).put(executors).put(finalization).put(state);
        if (header != null) {
            out.put(header);
        }
    }
}
