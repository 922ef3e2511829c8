package granary.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Role;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.MembershipStatus.KnownAmendment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Honest nodes may hold different signatures of one charter (B2012). */
class EpochChangeTest {
    @Test
    void theCharterIsShownWithTheSignersThatMostName() {
        List<MembershipStatus> told =
                List.of(knowing(0, 1, 2), knowing(0, 1, 2), knowing(0, 1, 2, 3), knowing(0, 1, 2, 3));

        assertThat(EpochChange.vouchedAmong(told, 0)).isEqualTo(knowing(0, 1, 2).amendments());
    }

    private static MembershipStatus knowing(Integer... signers) {
        return new MembershipStatus(
                PublicKey.NONE,
                0,
                2,
                2,
                Role.SEATED,
                true,
                List.of(new KnownAmendment(Hash.ZERO, 1, true, List.of(signers))),
                List.of(),
                "");
    }
}
