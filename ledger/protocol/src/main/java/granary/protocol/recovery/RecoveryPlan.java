package granary.protocol.recovery;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signed;
import java.util.List;

/**
 * The opening block that one round of a recovery proposes, with all that shows it to be safe.
 *
 * @param reports the first names the base. Those of a forced plan may name lower blocks
 * @param earlier the members' signatures on that block in the highest round that the reports name, if they name any
 */
public record RecoveryPlan(Adoption adoption, List<Signed<LogReport>> reports, CommitteeSignatures earlier)
        implements Encodable {
    public RecoveryPlan {
        reports = List.copyOf(reports);
    }

    public static RecoveryPlan read(LayoutReader in) {
        return new RecoveryPlan(
                Adoption.read(in), in.each(in.u8(), LogReport::readSigned), CommitteeSignatures.read(in));
    }

    /** Whether the reports fall short of proving that nothing saved is lost, however f executors lie. */
    public boolean isForced() {
        List<LogReport> said = reports.stream().map(Signed::statement).toList();
        return !said.stream()
                .allMatch(report -> report.whole()
                        && (repeatsARound()
                                || report.base().equals(said.getFirst().base())));
    }

    /** Whether its block is that of an earlier round's plan, which may have been forced. */
    public boolean repeatsARound() {
        return reports.stream().anyMatch(report -> report.statement().adoptedRound() > 0);
    }

    public RecoveryPlan signedBy(Epoch present, int member, Signer governanceKey) {
        return with(
                CommitteeSignatures.NONE.with(member, governanceKey.sign(present.bytesToSign(adoption.statement()))));
    }

    public RecoveryPlan with(CommitteeSignatures members) {
        return new RecoveryPlan(
                new Adoption(adoption.block(), adoption.round(), members.and(adoption.members())), reports, earlier);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(adoption).u8(reports.size()).each(reports).put(earlier);
    }
}
