package granary.execution.ledger;

import static granary.execution.ledger.Market.BANK;
import static granary.execution.ledger.Market.CASH;
import static granary.execution.ledger.Market.COOPERATIVE;
import static granary.execution.ledger.Market.GOODS;
import static granary.execution.ledger.Market.NO_ACCOUNT;
import static granary.execution.ledger.Market.WHEAT;
import static granary.execution.ledger.Market.close;
import static granary.execution.ledger.Market.freeze;
import static granary.execution.ledger.Market.keys;
import static granary.execution.ledger.Market.open;
import static granary.execution.ledger.Market.thaw;
import static granary.protocol.state.Outcome.ACCOUNT_CLOSED;
import static granary.protocol.state.Outcome.ACCOUNT_FROZEN;
import static granary.protocol.state.Outcome.FROZEN_BY_ISSUER;
import static granary.protocol.state.Outcome.INSUFFICIENT_FUNDS;
import static granary.protocol.state.Outcome.MISSING_SIGNER;
import static granary.protocol.state.Outcome.NOT_ISSUER;
import static granary.protocol.state.Outcome.NOT_PERMITTED;
import static granary.protocol.state.Outcome.NO_CONSENT;
import static granary.protocol.state.Outcome.SETTLED;
import static granary.protocol.state.Outcome.UNKNOWN_ACCOUNT;
import static granary.protocol.state.Outcome.UNKNOWN_ASSET;
import static granary.protocol.state.Outcome.WRONG_ASSET;
import static granary.protocol.transaction.Consent.GIVEN;
import static granary.protocol.transaction.Consent.UNSET;
import static granary.protocol.transaction.Consent.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import granary.execution.ledger.rules.TransactionContext;
import granary.execution.ledger.rules.VerifiedTransaction;
import granary.execution.ledger.rules.WorkingState;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Redeem;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.SetAccountConsent;
import granary.protocol.transaction.Operation.SetIssuerFreeze;
import granary.protocol.transaction.Operation.SetMemberConsent;
import granary.protocol.transaction.Operation.SetRestricted;
import granary.protocol.transaction.Operation.Transfer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bank's account 1 issues its dollars. Its own customer has an account, and so has a farmer at the cooperative. */
class IssuerRulesTest {
    private static final long ISSUER = 1;
    private static final long CUSTOMER = 7;
    private static final long FARMER = 6;

    private final Market market = new Market();

    IssuerRulesTest() {
        market.by(ISSUER, BANK, COOPERATIVE)
                .settle(
                        new DefineAsset(CASH, GOODS, ISSUER, IssuerPowers.CONSENT_AND_FREEZE),
                        open(CUSTOMER, CASH),
                        open(FARMER, CASH),
                        new Issue(CASH, CUSTOMER, 100),
                        new Issue(CASH, FARMER, 100));
    }

    @Test
    void restrictedAssetNeedsItsIssuersSignatureOnEachAccountAtAnotherMember() {
        assertThat(market.by(COOPERATIVE).run(open(8, CASH))).isEqualTo(NO_CONSENT);
        assertThat(market.by(COOPERATIVE, BANK).run(open(8, CASH))).isEqualTo(NO_CONSENT);

        market.by(COOPERATIVE, ISSUER).settle(open(8, CASH));
        market.by(BANK).settle(open(9, CASH));
        assertThat(market.by(COOPERATIVE).run(open(10, CASH))).isEqualTo(NO_CONSENT);
    }

    @Test
    void memberWithConsentOpensAloneUntilThatIsUnset() {
        market.by(ISSUER).settle(new SetMemberConsent(CASH, 0, GIVEN));
        market.by(COOPERATIVE).settle(open(8, CASH));
        market.by(ISSUER).settle(new SetMemberConsent(CASH, 0, UNSET), new Issue(CASH, 8, 1));

        assertThat(market.by(COOPERATIVE).run(open(10, CASH))).isEqualTo(NO_CONSENT);
    }

    @Test
    void restrictingAnAssetAgainLeavesItsAccountsWorking() {
        market.by(ISSUER).settle(new SetRestricted(CASH, false));
        market.by(COOPERATIVE).settle(open(8, CASH));
        market.by(ISSUER).settle(new SetRestricted(CASH, true));

        market.by(FARMER).settle(new Transfer(FARMER, 8, 5));
        assertThat(market.by(COOPERATIVE).run(open(10, CASH))).isEqualTo(NO_CONSENT);
    }

    /** So a lender that has read the asset's record knows whether its lien can ever be blocked. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void issuerHasOnlyThePowersThatItsAssetDeclared(boolean consent, boolean freeze) {
        market.by(0, COOPERATIVE)
                .settle(new DefineAsset(WHEAT, GOODS, 0, new IssuerPowers(consent, freeze)), open(8, WHEAT));

        for (Operation decision : List.of(
                new SetRestricted(WHEAT, true),
                new SetMemberConsent(WHEAT, 1, WITHDRAWN),
                new SetAccountConsent(WHEAT, 8, WITHDRAWN))) {
            assertThat(market.by(0, COOPERATIVE).run(decision)).isEqualTo(consent ? SETTLED : NOT_PERMITTED);
        }
        assertThat(market.by(0, COOPERATIVE).run(new SetIssuerFreeze(WHEAT, 8, true)))
                .isEqualTo(freeze ? SETTLED : NOT_PERMITTED);
        assertThat(market.by(0, COOPERATIVE).run(new DefineAsset(WHEAT, GOODS, 0, IssuerPowers.CONSENT_AND_FREEZE)))
                .isEqualTo(Outcome.ALREADY_EXISTS);
    }

    @Test
    void accountWithoutConsentPaysAndCollectsItsLiensButIsNotPaid() {
        assertPaysOnly(new SetAccountConsent(CASH, FARMER, WITHDRAWN), new SetAccountConsent(CASH, FARMER, GIVEN));
    }

    @Test
    void memberWithoutConsentPaysAndCollectsItsLiensButIsNotPaid() {
        assertPaysOnly(new SetMemberConsent(CASH, 0, WITHDRAWN), new SetMemberConsent(CASH, 0, UNSET));
    }

    @Test
    void withdrawalFromAMemberOutranksAllElseAndTouchesOneAssetOnly() {
        market.by(ISSUER)
                .settle(
                        new SetMemberConsent(CASH, 0, WITHDRAWN),
                        new SetRestricted(CASH, false),
                        new SetAccountConsent(CASH, FARMER, GIVEN));

        assertThat(market.by(COOPERATIVE, ISSUER).run(open(8, CASH))).isEqualTo(NO_CONSENT);
        assertThat(market.by(CUSTOMER).run(new Transfer(CUSTOMER, FARMER, 1))).isEqualTo(NO_CONSENT);
        var euros = new AssetId(1, "EUR");
        market.by(ISSUER, BANK, COOPERATIVE)
                .settle(
                        new DefineAsset(euros, GOODS, ISSUER, IssuerPowers.CONSENT),
                        open(8, euros),
                        new Issue(euros, 8, 1));
    }

    @Test
    void withdrawalCountsAtOnceAndNotAtAllIfItsTransactionIsRefused() {
        var pay = new Transfer(CUSTOMER, FARMER, 1);

        assertThat(market.run(
                        market.by(ISSUER, CUSTOMER).sign(new SetMemberConsent(CASH, 0, WITHDRAWN), pay),
                        market.by(CUSTOMER).sign(pay)))
                .containsExactly(NO_CONSENT, SETTLED);
    }

    @Test
    void executorThatLoadsTheRegisterKnowsOfWithdrawals() {
        market.by(ISSUER).settle(new SetMemberConsent(CASH, 0, WITHDRAWN));
        var loaded = new WorkingState(market.fixture.genesis, market.ledger().register());
        loaded.begin(Fixture.after(market.ledger().head().header(), market.now() + 1));
        var pay = VerifiedTransaction.of(market.by(CUSTOMER).sign(new Transfer(CUSTOMER, FARMER, 1)));

        assertThat(new TransactionContext(loaded, pay, 0, market.now()).run()).isEqualTo(NO_CONSENT);
    }

    @Test
    void noMoneyEntersOrLeavesAFrozenAccountEvenByAnEarlierHold() {
        HoldId out = market.by(FARMER).place(lien(FARMER, CUSTOMER));
        HoldId in = market.by(CUSTOMER).place(lien(CUSTOMER, FARMER));
        market.by(ISSUER).settle(new SetIssuerFreeze(CASH, FARMER, true));

        for (Operation moving : List.of(
                new Transfer(FARMER, CUSTOMER, 1),
                new Transfer(CUSTOMER, FARMER, 1),
                lien(FARMER, CUSTOMER),
                lien(CUSTOMER, FARMER),
                new PostHold(out, 1),
                new PostHold(in, 1),
                new Issue(CASH, FARMER, 1),
                new Redeem(CASH, FARMER, 1))) {
            assertThat(market.by(FARMER, CUSTOMER, ISSUER, BANK, COOPERATIVE).run(moving))
                    .as("%s", moving)
                    .isEqualTo(FROZEN_BY_ISSUER);
        }
        market.by(FARMER).settle(new ReleaseHold(in));
        market.by(ISSUER).settle(new SetIssuerFreeze(CASH, FARMER, false));
        market.by(CUSTOMER).settle(new PostHold(out, 10));
    }

    @Test
    void neitherTheMemberNorTheIssuerLiftsTheOthersFreeze() {
        var pay = new Transfer(FARMER, CUSTOMER, 1);
        market.by(ISSUER).settle(new SetIssuerFreeze(CASH, FARMER, true));
        market.by(COOPERATIVE, FARMER)
                .settle(
                        freeze(FARMER),
                        thaw(FARMER),
                        new Rekey(FARMER, keys(1, FARMER, 8)),
                        new DefineAsset(WHEAT, GOODS, FARMER, IssuerPowers.CONSENT_AND_FREEZE));
        market.by(ISSUER).settle(new SetAccountConsent(CASH, FARMER, GIVEN));
        assertThat(market.by(FARMER).run(pay)).isEqualTo(FROZEN_BY_ISSUER);

        market.by(COOPERATIVE).settle(freeze(FARMER));
        market.by(ISSUER).settle(new SetIssuerFreeze(CASH, FARMER, false));
        assertThat(market.by(FARMER).run(pay)).isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(ISSUER, BANK).run(thaw(FARMER))).isEqualTo(MISSING_SIGNER);
    }

    @Test
    void freezeGivesNoPowerOverAnotherAsset() {
        market.by(FARMER, COOPERATIVE)
                .settle(new DefineAsset(WHEAT, GOODS, FARMER, IssuerPowers.CONSENT_AND_FREEZE), open(8, WHEAT));
        HoldId escrow = market.by(2).place(new PlaceHold(2, 3, 10, FARMER, FARMER, PlaceHold.NEVER));
        market.by(ISSUER).settle(new SetIssuerFreeze(CASH, FARMER, true));

        market.by(FARMER)
                .settle(
                        new Issue(WHEAT, 8, 1),
                        new PostHold(escrow, 1),
                        new ReleaseHold(escrow),
                        new SetRestricted(WHEAT, false));
        assertThat(market.by(FARMER).run(new SetIssuerFreeze(WHEAT, FARMER, false)))
                .isEqualTo(WRONG_ASSET);
    }

    @Test
    void issuerNeverMovesAHoldersMoney() {
        market.by(ISSUER).settle(new SetAccountConsent(CASH, FARMER, WITHDRAWN));

        for (Operation taking : List.of(
                new Transfer(FARMER, CUSTOMER, 1),
                new Redeem(CASH, FARMER, 1),
                lien(FARMER, CUSTOMER),
                new Rekey(FARMER, keys(1, ISSUER)))) {
            assertThat(market.by(ISSUER, BANK).run(taking)).isEqualTo(MISSING_SIGNER);
        }
    }

    @Test
    void onlyAnIssuerThatIsNotFrozenDecides() {
        List<Operation> decisions = List.of(
                new SetRestricted(CASH, false),
                new SetMemberConsent(CASH, 0, GIVEN),
                new SetAccountConsent(CASH, FARMER, GIVEN),
                new SetIssuerFreeze(CASH, FARMER, false));
        market.by(BANK).settle(freeze(ISSUER));

        for (Operation decision : decisions) {
            assertThat(market.by(FARMER, BANK, COOPERATIVE).run(decision)).isEqualTo(NOT_ISSUER);
            assertThat(market.by(ISSUER).run(decision)).isEqualTo(ACCOUNT_FROZEN);
        }
        assertThat(market.by(COOPERATIVE, ISSUER).run(open(8, CASH))).isEqualTo(NO_CONSENT);
        market.by(FARMER).settle(new Transfer(FARMER, CUSTOMER, 1));
    }

    @Test
    void decisionMustNameWhatItCanApplyTo() {
        market.by(COOPERATIVE, ISSUER).settle(open(8, CASH), new SetIssuerFreeze(CASH, 8, true));
        market.by(COOPERATIVE).settle(close(8));

        assertThat(market.by(ISSUER).run(new SetRestricted(WHEAT, true))).isEqualTo(UNKNOWN_ASSET);
        assertThat(market.by(ISSUER).run(new SetMemberConsent(CASH, 1, WITHDRAWN)))
                .isEqualTo(NOT_PERMITTED);
        assertThat(market.by(ISSUER).run(new SetMemberConsent(CASH, 2, GIVEN))).isEqualTo(NOT_PERMITTED);
        assertThat(market.by(ISSUER).run(new SetIssuerFreeze(CASH, NO_ACCOUNT, true)))
                .isEqualTo(UNKNOWN_ACCOUNT);
        assertThat(market.by(ISSUER).run(new SetIssuerFreeze(CASH, 8, false))).isEqualTo(ACCOUNT_CLOSED);
    }

    @Test
    void accountsMemberSeesEachDecisionInItsFeed() {
        market.by(ISSUER)
                .settle(
                        new SetIssuerFreeze(CASH, FARMER, true),
                        new SetAccountConsent(CASH, FARMER, WITHDRAWN),
                        new SetIssuerFreeze(CASH, FARMER, false),
                        new SetAccountConsent(CASH, FARMER, GIVEN));

        assertThat(market.entries())
                .extracting(entry -> entry.kind().toString())
                .containsExactly("issuer-freeze", "consent-withdrawn", "issuer-thaw", "consent-given");
        assertThat(market.entries())
                .extracting(Entry::member, Entry::account, Entry::counterparty, Entry::balance)
                .containsOnly(tuple(0, FARMER, ISSUER, 100L));
    }

    private void assertPaysOnly(Operation withdrawal, Operation restoration) {
        HoldId lien = market.by(CUSTOMER).place(lien(CUSTOMER, FARMER));
        market.by(ISSUER).settle(withdrawal);

        for (Operation paying :
                List.of(new Transfer(CUSTOMER, FARMER, 1), new Issue(CASH, FARMER, 1), lien(CUSTOMER, FARMER))) {
            assertThat(market.by(CUSTOMER, ISSUER).run(paying)).isEqualTo(NO_CONSENT);
        }
        market.by(FARMER).settle(new PostHold(lien, 10), new Transfer(FARMER, CUSTOMER, 60));
        market.by(FARMER, ISSUER).settle(new Redeem(CASH, FARMER, 50));
        assertThat(market.account(FARMER).balance()).isZero();
        assertThat(market.by(FARMER).run(new Transfer(FARMER, CUSTOMER, 1))).isEqualTo(INSUFFICIENT_FUNDS);
        market.by(ISSUER, CUSTOMER).settle(restoration, new Transfer(CUSTOMER, FARMER, 1));
    }

    private static PlaceHold lien(long debtor, long lender) {
        return new PlaceHold(debtor, lender, 10, lender, lender, PlaceHold.NEVER);
    }
}
