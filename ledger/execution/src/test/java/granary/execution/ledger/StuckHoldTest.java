package granary.execution.ledger;

import static granary.execution.ledger.Market.BANK;
import static granary.execution.ledger.Market.COOPERATIVE;
import static granary.execution.ledger.Market.EMPTY_ACCOUNT;
import static granary.execution.ledger.Market.close;
import static granary.execution.ledger.Market.freeze;
import static granary.execution.ledger.Market.keys;
import static granary.protocol.state.Outcome.ACCOUNT_CLOSED;
import static granary.protocol.state.Outcome.ACCOUNT_FROZEN;
import static granary.protocol.state.Outcome.MISSING_SIGNER;
import static granary.protocol.state.Outcome.REGISTER_FULL;
import static granary.protocol.transaction.Operation.PlaceHold.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.RecordLimits;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nobody can leave a hold with no way out, and no way out lets a debtor escape. The debtor is the bank's customer. As in
 * the tutorial, the lender's account is empty, and it is at the other member.
 */
class StuckHoldTest {
    private static final long DEBTOR = 1;
    private static final long LENDER = EMPTY_ACCOUNT;
    private static final long AGENT = 2;
    private static final long NOBODYS_KEY = 70;
    private static final PlaceHold LIEN = new PlaceHold(DEBTOR, LENDER, 1000, LENDER, LENDER, NEVER);

    private final Market market = new Market(new RecordLimits(10, 4));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lendersMemberCannotKeepTheDebtorsMoneyByClosingOrFreezingTheLender(boolean closes) {
        HoldId lien = market.by(DEBTOR).place(LIEN);
        market.by(COOPERATIVE).settle(closes ? close(LENDER) : freeze(LENDER));

        assertThat(market.by(LENDER, DEBTOR).run(new ReleaseHold(lien)))
                .as("keys that may have been stopped because they were stolen")
                .isEqualTo(closes ? ACCOUNT_CLOSED : ACCOUNT_FROZEN);
        market.by(LENDER, BANK).settle(new ReleaseHold(lien));

        assertThat(market.account(DEBTOR).balance()).isEqualTo(1000);
    }

    @Test
    void debtorCannotEscapeEvenWithBothMembers() {
        var release = new ReleaseHold(market.by(DEBTOR).place(LIEN));
        Market.Signers allButTheLender = market.by(DEBTOR, BANK, COOPERATIVE, 0, 2, 3, 5);

        assertThat(allButTheLender.run(release)).isEqualTo(MISSING_SIGNER);
        assertThat(allButTheLender.run(freeze(LENDER), release)).isEqualTo(MISSING_SIGNER);
        assertThat(allButTheLender.run(close(LENDER), release)).isEqualTo(MISSING_SIGNER);
    }

    @Test
    void agentThatThrowsAwayItsKeysIsPassedByThePayeeAndThePayersMember() {
        var release = new ReleaseHold(market.by(DEBTOR).place(new PlaceHold(DEBTOR, 0, 1000, AGENT, AGENT, NEVER)));
        market.by(AGENT).settle(new Rekey(AGENT, keys(1, NOBODYS_KEY)));

        assertThat(market.by(0, DEBTOR, COOPERATIVE).run(release)).isEqualTo(MISSING_SIGNER);
        market.by(0, BANK).settle(release);

        assertThat(market.account(DEBTOR).balance()).isEqualTo(1000);
    }

    @Test
    void memberGetsBackAPlaceWhosePosterAndReleaserWereClosedBeforehand() {
        market.by(COOPERATIVE).settle(close(EMPTY_ACCOUNT));
        HoldId junk = market.by(1).place(new PlaceHold(1, 0, 1, EMPTY_ACCOUNT, EMPTY_ACCOUNT, NEVER));

        market.by(0, BANK).settle(new ReleaseHold(junk));

        assertThat(market.book(1).holds()).isZero();
    }

    /** Such holds look just like real liens, so nobody else may end them. */
    @Test
    void customerThatNamesOnlyItselfLeavesItsMemberHalfOfThePlaces() {
        var junk = new PlaceHold(1, AGENT, 1, AGENT, AGENT, NEVER);
        var lien = new PlaceHold(3, 0, 100, 0, 0, NEVER);
        market.by(1).settle(junk, junk);

        assertThat(market.by(1, AGENT, COOPERATIVE).run(junk)).isEqualTo(REGISTER_FULL);
        market.by(3, BANK).settle(lien, lien);
        assertThat(market.by(3, BANK).run(lien)).isEqualTo(REGISTER_FULL);
    }

    @Test
    void oneAccountTakesOnlyAHundredthOfThePlacesSoOtherCustomersNeedNoSignature() {
        var standard = new Market(RecordLimits.STANDARD);
        var junk = new PlaceHold(1, AGENT, 1, AGENT, AGENT, NEVER);
        for (int placed = 0; placed < 199; placed++) {
            standard.by(1).settle(junk);
        }

        assertThat(standard.by(1).run(junk, junk)).isEqualTo(REGISTER_FULL);
        standard.by(1).settle(junk);
        assertThat(standard.by(1, AGENT, COOPERATIVE).run(junk)).isEqualTo(REGISTER_FULL);
        standard.by(3).settle(new PlaceHold(3, 0, 100, 0, 0, NEVER));
        standard.by(1, BANK).settle(junk);
    }

    @Test
    void accountGetsAPlaceBackWhenAHoldEndsInAnyWayAndNotWhenAPartIsPosted() {
        var roomy = new Market(new RecordLimits(10, 100));
        var terms = new PlaceHold(1, AGENT, 2, AGENT, AGENT, NEVER);
        List<HoldId> holds =
                Stream.generate(() -> roomy.by(1).place(terms)).limit(31).toList();
        long due = roomy.now() + 100;
        roomy.by(1).settle(new PlaceHold(1, AGENT, 2, AGENT, AGENT, due));
        Market.Signers both = roomy.by(1, AGENT);

        both.settle(new PostHold(holds.get(0), 1));
        assertThat(both.run(terms)).isEqualTo(REGISTER_FULL);
        both.settle(new PostHold(holds.get(0), 1), terms);
        both.settle(new ReleaseHold(holds.get(1)));
        both.settle(terms);
        assertThat(both.run(terms)).isEqualTo(REGISTER_FULL);
        roomy.runAt(due + 1, List.of());
        both.settle(terms);
        assertThat(both.run(terms)).isEqualTo(REGISTER_FULL);
    }
}
