package granary.protocol.genesis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AccountNumberingTest {
    private static final long BLOCK_OF_45 = (1L << 52) + (45L << 44);

    private final AccountNumbering numbering = new AccountNumbering(45, 47);

    @Test
    void onlyAnAdmittedMembersBlockIsTakenFromTheFounders() {
        assertThat(numbering.openerOf(BLOCK_OF_45)).isEqualTo(45);
        assertThat(numbering.openerOf(BLOCK_OF_45 + (2L << 44) - 1)).isEqualTo(46);
        assertThat(List.of(0L, 46L, 1L << 52, BLOCK_OF_45 - 1, BLOCK_OF_45 + (2L << 44)))
                .allMatch(account -> numbering.openerOf(account) == account % 45);
    }

    @Test
    void everyMembersNextNumberIsItsOwn() {
        for (int member = 0; member < 47; member++) {
            assertThat(numbering.nextAfter(member, -1)).isEqualTo(numbering.numberOf(member, 0));
            assertThat(numbering.nextAfter(member, numbering.numberOf(member, 8)))
                    .isEqualTo(numbering.numberOf(member, 9));
            assertThat(numbering.openerOf(numbering.nextAfter(member, BLOCK_OF_45 - 1)))
                    .isEqualTo(member);
        }
    }
}
