package granary.testbed.bench.side;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.KeyFile;
import granary.testbed.bench.drive.Provisioner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Traders with dollars and grain, and a lien on some of the grain for each trade that is to come. A trade releases its
 * lien and has four legs: the grain, its price, the loan's repayment and the exchange's fee. The seller, the buyer and
 * the bank each sign it with a key of their own. Trader {@code t} belongs to member {@code t mod 45}, and the first 45
 * are the members themselves.
 */
final class LienMarket {
    private static final int MEMBERS = NetworkPlan.MEMBERS;
    private static final int FIRST_BANK = 40;
    private static final int BANKS = 4;
    private static final int EXCHANGE = 44;
    private static final int MAX_TRADERS = 1000 * MEMBERS;
    private static final int LIENS_PER_PLACING = 4;

    /** Clear of the load's accounts, and of their issuer. */
    private static final long FIRST_ACCOUNT = 2_000_000_000L * MEMBERS;

    private static final AssetId DOLLARS = new AssetId(FIRST_BANK, "USD");
    private static final AssetId WHEAT = new AssetId(0, "HRW-2.2026");
    private static final long FUNDS = 1_000_000_000_000L;
    private static final long BUSHELS = 5000;
    private static final long PRICE = 3_100_000;
    private static final long LOAN = 2_000_000;
    private static final long FEE = 1500;

    private final LocalNetwork network;
    private final Provisioner provisioner;
    private final List<Signer> keys;

    /** By placing. Each is written once, by its member's thread, before any trade is made. */
    private final TransactionKey[] placings;

    /** The order in which the liens are released. */
    private final int[] liens;

    LienMarket(LocalNetwork network, Provisioner provisioner, int trades) {
        this.network = network;
        this.provisioner = provisioner;
        placings = new TransactionKey[Math.ceilDiv(trades, LIENS_PER_PLACING)];
        int traders = Math.clamp(MEMBERS * (long) Math.ceilDiv(placings.length, MEMBERS), 2 * MEMBERS, MAX_TRADERS);
        keys = IntStream.range(0, traders)
                .parallel()
                .mapToObj(_ -> Ed25519.SCHEME.signer(KeyFile.newSecret()))
                .toList();
        var order = new ArrayList<>(IntStream.range(0, trades).boxed().toList());
        Collections.shuffle(order, new SplittableRandom(trades));
        liens = order.stream().mapToInt(Integer::intValue).toArray();
    }

    void open() throws TimeoutException {
        provisioner.settle(member -> switch (member) {
            case 0 -> Stream.of(define(WHEAT, new Goods.Grain("wheat", "HRW-2", 2026, "bushel", 0)));
            case FIRST_BANK -> Stream.of(define(DOLLARS, new Goods.Currency("US dollar", 2)));
            default -> Stream.empty();
        });
        provisioner.settle(member -> ofMember(member, keys.size()).mapToObj(this::openAccountsOf));
        provisioner.settle(member -> ofMember(member, placings.length).mapToObj(this::placeLiens));
    }

    /** The seller's member sends the trade, as it would this leg. */
    Operation.Transfer grainLeg(int trade) {
        return new Operation.Transfer(grainOf(sellerIn(trade)), grainOf(buyerIn(trade)), BUSHELS);
    }

    Transaction sign(int trade) {
        int seller = sellerIn(trade);
        int buyer = buyerIn(trade);
        int placing = liens[trade] / LIENS_PER_PLACING;
        int bank = bankOf(placing);
        return provisioner.sign(
                grainOf(seller),
                List.of(keys.get(seller), keys.get(buyer), keys.get(bank)),
                List.of(
                        new Operation.ReleaseHold(HoldId.of(placings[placing], liens[trade] % LIENS_PER_PLACING)),
                        grainLeg(trade),
                        new Operation.Transfer(dollarsOf(buyer), dollarsOf(seller), PRICE),
                        new Operation.Transfer(dollarsOf(seller), dollarsOf(bank), LOAN),
                        new Operation.Transfer(dollarsOf(seller), dollarsOf(EXCHANGE), FEE)));
    }

    /** Its issuer needs an account first, which is an empty one in the load's asset. */
    private Transaction define(AssetId asset, Goods goods) {
        int member = asset.member();
        long issuer = FIRST_ACCOUNT - MEMBERS + member;
        return provisioner.sign(
                Origins.ofMember(member),
                List.of(network.clientKey(member), keys.get(member)),
                List.of(
                        new Operation.OpenAccount(issuer, NetworkPlan.DEMO_ASSET.asset(), keyringOf(member)),
                        new Operation.DefineAsset(asset, goods, issuer)));
    }

    private Transaction openAccountsOf(int trader) {
        int member = trader % MEMBERS;
        return provisioner.sign(
                Origins.ofMember(member),
                List.of(network.clientKey(member), keys.get(DOLLARS.member()), keys.get(WHEAT.member())),
                List.of(
                        new Operation.OpenAccount(dollarsOf(trader), DOLLARS, keyringOf(trader)),
                        new Operation.Issue(DOLLARS, dollarsOf(trader), FUNDS),
                        new Operation.OpenAccount(grainOf(trader), WHEAT, keyringOf(trader)),
                        new Operation.Issue(WHEAT, grainOf(trader), FUNDS)));
    }

    /** The seller's member signs too, so that all its places can be used. */
    private Transaction placeLiens(int placing) {
        int seller = customer(placing);
        long bank = grainOf(bankOf(placing));
        Operation lien = new Operation.PlaceHold(grainOf(seller), bank, BUSHELS, bank, bank, Operation.PlaceHold.NEVER);
        Transaction transaction = provisioner.sign(
                grainOf(seller),
                List.of(keys.get(seller), network.clientKey(seller % MEMBERS)),
                Collections.nCopies(LIENS_PER_PLACING, lien));
        placings[placing] = transaction.key();
        return transaction;
    }

    private int sellerIn(int trade) {
        return customer(liens[trade] / LIENS_PER_PLACING);
    }

    /** Any customer but the seller. */
    private int buyerIn(int trade) {
        return customer(sellerIn(trade) - MEMBERS + 1 + trade % (keys.size() - MEMBERS - 1));
    }

    /** The traders who are not members, in a circle. */
    private int customer(int index) {
        return MEMBERS + index % (keys.size() - MEMBERS);
    }

    private Keyring keyringOf(int trader) {
        return Keyring.of(keys.get(trader).publicKey());
    }

    private static int bankOf(int placing) {
        return FIRST_BANK + placing % BANKS;
    }

    private static long dollarsOf(int trader) {
        return FIRST_ACCOUNT + trader;
    }

    private static long grainOf(int trader) {
        return FIRST_ACCOUNT + MAX_TRADERS + trader;
    }

    private static IntStream ofMember(int member, int count) {
        return IntStream.iterate(member, index -> index < count, index -> index + MEMBERS);
    }
}
