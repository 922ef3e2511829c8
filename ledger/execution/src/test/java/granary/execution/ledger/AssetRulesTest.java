package granary.execution.ledger;

import static granary.execution.ledger.Fixture.UNIT;
import static granary.execution.ledger.Market.BANK;
import static granary.execution.ledger.Market.CASH;
import static granary.execution.ledger.Market.COOPERATIVE;
import static granary.execution.ledger.Market.EMPTY_ACCOUNT;
import static granary.execution.ledger.Market.GOODS;
import static granary.execution.ledger.Market.NO_ACCOUNT;
import static granary.execution.ledger.Market.WHEAT;
import static granary.execution.ledger.Market.close;
import static granary.execution.ledger.Market.freeze;
import static granary.execution.ledger.Market.open;
import static granary.protocol.state.Outcome.ACCOUNT_FROZEN;
import static granary.protocol.state.Outcome.ACCOUNT_IN_USE;
import static granary.protocol.state.Outcome.ALREADY_EXISTS;
import static granary.protocol.state.Outcome.BAD_AMOUNT;
import static granary.protocol.state.Outcome.INSUFFICIENT_FUNDS;
import static granary.protocol.state.Outcome.MISSING_SIGNER;
import static granary.protocol.state.Outcome.NOT_ISSUER;
import static granary.protocol.state.Outcome.NOT_PERMITTED;
import static granary.protocol.state.Outcome.OVERFLOW;
import static granary.protocol.state.Outcome.REGISTER_FULL;
import static granary.protocol.state.Outcome.SETTLED;
import static granary.protocol.state.Outcome.UNKNOWN_ACCOUNT;
import static granary.protocol.state.Outcome.UNKNOWN_ASSET;
import static granary.protocol.state.Outcome.WRONG_ASSET;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.Redeem;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Account 1 issues cash, and account 0 wheat. The buyer has accounts 7 and 8, the seller 9 and 6, and the exchange 11. */
class AssetRulesTest {
    private final Market market = new Market();

    AssetRulesTest() {
        market.by(BANK, COOPERATIVE, 0, 1)
                .settle(
                        new DefineAsset(CASH, GOODS, 1),
                        new DefineAsset(WHEAT, new Goods.Grain("Wheat", "No. 2", 2026, "bushels", 0), 0),
                        open(7, CASH),
                        open(9, CASH),
                        open(11, CASH),
                        open(6, WHEAT),
                        open(8, WHEAT),
                        new Issue(CASH, 7, 1000),
                        new Issue(WHEAT, 6, 50));
    }

    @Test
    void assetIsDefinedOnceByAMemberTogetherWithAnAccountOfItsOwn() {
        var oats = new AssetId(0, "OATS");

        assertThat(market.by(COOPERATIVE).run(new DefineAsset(oats, GOODS, 2))).isEqualTo(MISSING_SIGNER);
        assertThat(market.by(2, BANK).run(new DefineAsset(oats, GOODS, 2))).isEqualTo(MISSING_SIGNER);
        assertThat(market.by(COOPERATIVE, 3).run(new DefineAsset(oats, GOODS, 3)))
                .isEqualTo(NOT_PERMITTED);
        assertThat(market.by(COOPERATIVE, 2).run(new DefineAsset(UNIT, GOODS, 2)))
                .isEqualTo(ALREADY_EXISTS);
        assertThat(market.by(COOPERATIVE).run(new DefineAsset(oats, GOODS, NO_ACCOUNT)))
                .isEqualTo(UNKNOWN_ACCOUNT);
        assertThat(market.by(COOPERATIVE, 2).run(freeze(2), new DefineAsset(oats, GOODS, 2)))
                .isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(COOPERATIVE, 2).run(new DefineAsset(WHEAT, GOODS, 2)))
                .isEqualTo(ALREADY_EXISTS);

        market.by(COOPERATIVE, EMPTY_ACCOUNT).settle(new DefineAsset(oats, GOODS, EMPTY_ACCOUNT));
        assertThat(market.by(COOPERATIVE).run(close(EMPTY_ACCOUNT))).isEqualTo(ACCOUNT_IN_USE);
    }

    @Test
    void onlyTheIssuerIssues() {
        assertThat(market.by(7, BANK, 0).run(new Issue(CASH, 7, 1))).isEqualTo(NOT_ISSUER);
        assertThat(market.by(1, BANK).run(new Issue(UNIT, 1, 1))).isEqualTo(NOT_ISSUER);
        assertThat(market.by(1).run(new Issue(new AssetId(0, "USD"), 7, 1))).isEqualTo(UNKNOWN_ASSET);
        assertThat(market.by(1).run(new Issue(CASH, 6, 1))).isEqualTo(WRONG_ASSET);
        assertThat(market.by(1).run(new Issue(CASH, NO_ACCOUNT, 1))).isEqualTo(UNKNOWN_ACCOUNT);
        assertThat(market.by(1).run(new Issue(CASH, 7, -1))).isEqualTo(BAD_AMOUNT);
    }

    @Test
    void noAccountOverflowsButAllTogetherMayHoldMore() {
        assertThat(market.by(1).run(new Issue(CASH, 7, Long.MAX_VALUE - 999))).isEqualTo(OVERFLOW);
        market.by(1)
                .settle(
                        new Issue(CASH, 7, Long.MAX_VALUE - 1000),
                        new Issue(CASH, 9, Long.MAX_VALUE),
                        new Issue(CASH, 11, 3));

        assertThat(market.ledger().register().get(new RecordKey.OfAsset(CASH)))
                .isEqualTo(new Asset(CASH, GOODS, 1, BigInteger.TWO.pow(64).add(BigInteger.ONE)));
    }

    @Test
    void foundingAssetIsIssuedLikeAnyOther() {
        market.by(2).settle(new Issue(UNIT, 1, 5));

        assertThat(market.account(1).balance()).isEqualTo(1005);
    }

    @Test
    void issuerCannotRedeemWithoutTheHolderNorTheHolderWithoutTheIssuer() {
        assertThat(market.by(1, BANK).run(new Redeem(CASH, 7, 1))).isEqualTo(MISSING_SIGNER);
        assertThat(market.by(7).run(new Redeem(CASH, 7, 1))).isEqualTo(NOT_ISSUER);
        assertThat(market.by(7, 1).run(new Redeem(CASH, 7, 1001))).isEqualTo(INSUFFICIENT_FUNDS);

        market.by(7, 1).settle(new Redeem(CASH, 7, 400));
        assertThat(market.ledger().register().get(new RecordKey.OfAsset(CASH)))
                .isEqualTo(new Asset(CASH, GOODS, 1, BigInteger.valueOf(600)));
    }

    @Test
    void freezingTheIssuerStopsIssueAndRedemptionButNotTrade() {
        market.by(BANK).settle(freeze(1));

        assertThat(market.by(1).run(new Issue(CASH, 7, 1))).isEqualTo(ACCOUNT_FROZEN);
        assertThat(market.by(1, 7).run(new Redeem(CASH, 7, 1))).isEqualTo(ACCOUNT_FROZEN);
        market.by(7).settle(new Transfer(7, 9, 1));
    }

    @Test
    void openedAccountCanBeAnIssuer() {
        var scrip = new AssetId(1, "SCRIP");
        market.by(BANK, 7).settle(new DefineAsset(scrip, GOODS, 7), open(13, scrip), new Issue(scrip, 13, 5));

        assertThat(market.entries().getLast().counterparty()).isEqualTo(7);
        assertThat(market.account(7).balance()).isEqualTo(1000);
    }

    @Test
    void deliveryAndPaymentMoveTogetherOrNotAtAll() {
        var grain = new Transfer(6, 8, 50);
        var fee = new Transfer(9, 11, 5);

        assertThat(market.by(7, 9).run(grain, new Transfer(7, 9, 900), fee)).isEqualTo(MISSING_SIGNER);
        assertThat(market.by(7, 6, 9).run(grain, new Transfer(7, 9, 1001), fee)).isEqualTo(INSUFFICIENT_FUNDS);
        assertThat(market.by(7, 6, 9).run(grain, new Transfer(7, 6, 900), fee)).isEqualTo(WRONG_ASSET);
        market.by(7, 6, 9).settle(grain, new Transfer(7, 9, 900), fee);

        assertThat(LongStream.of(6, 7, 8, 9, 11).mapToObj(market::account))
                .extracting(Account::balance)
                .containsExactly(0L, 100L, 50L, 895L, 5L);
        assertThat(market.entries())
                .map(entry -> List.of((long) entry.step(), entry.account(), entry.counterparty(), entry.amount()))
                .containsExactly(
                        List.of(0L, 6L, 8L, -50L),
                        List.of(0L, 8L, 6L, 50L),
                        List.of(1L, 7L, 9L, -900L),
                        List.of(1L, 9L, 7L, 900L),
                        List.of(2L, 9L, 11L, -5L),
                        List.of(2L, 11L, 9L, 5L));
    }

    @Test
    void memberHasAThousandAssetsAtMost() {
        Transaction[] definitions = IntStream.range(0, Catalogue.MAX_ASSETS)
                .mapToObj(serial -> market.by(BANK, 1).sign(new DefineAsset(new AssetId(1, "A" + serial), GOODS, 1)))
                .toArray(Transaction[]::new);

        assertThat(market.run(definitions)).containsOnlyOnce(REGISTER_FULL).endsWith(SETTLED, REGISTER_FULL);
    }
}
