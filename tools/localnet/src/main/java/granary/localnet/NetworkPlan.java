package granary.localnet;

import granary.member.ceremony.NetworkTerms;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.runtime.SetupException;
import java.util.Locale;

/**
 * The parameters of a local network to create. Every account opens with the same balance.
 *
 * @param indexed whether executors keep the index behind statements and feeds
 * @param opened whether genesis founds only an issuer, and the accounts are to be opened by transactions
 * @param spare the room that each member has, apart from its share of these accounts
 */
public record NetworkPlan(
        Size size,
        int accounts,
        long openingBalance,
        Signing signing,
        boolean indexed,
        boolean opened,
        RecordLimits spare,
        NetworkTerms terms) {
    /** The members are 40 cooperatives, 4 banks and the exchange. */
    public static final int MEMBERS = 45;

    public static final int MAX_ACCOUNTS = 20_000_000;

    /** The demo accounts hold this asset. It is counted in whole units, and its issuer is account 0. */
    public static final DefineAsset DEMO_ASSET =
            new DefineAsset(new AssetId(0, "UNIT"), new Goods.Currency("UNIT", 0), 0);

    public static final RecordLimits SPARE = new RecordLimits(50_000, RecordLimits.STANDARD.holds());

    public enum Size {
        SMALL(4, 4, 4),
        FULL(31, 60, 13);

        private final int ordering;
        private final int storage;
        private final int execution;

        Size(int ordering, int storage, int execution) {
            this.ordering = ordering;
            this.storage = storage;
            this.execution = execution;
        }

        public int of(Layer layer) {
            return switch (layer) {
                case ORDERING -> ordering;
                case STORAGE -> storage;
                case EXECUTION -> execution;
            };
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Whether each account has a key of its own, or each member one for all its accounts. */
    public enum Signing {
        EACH,
        SHARED;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public NetworkPlan {
        if (accounts < 1 || accounts > MAX_ACCOUNTS) {
            throw new SetupException("a local network has between 1 and " + MAX_ACCOUNTS + " accounts");
        }
        if (openingBalance < 0) {
            throw new SetupException("the opening balance cannot be negative");
        }
        // These calls refuse terms that no genesis could hold, before any file is made.
        terms.timing();
        terms.sharedEqually(MEMBERS, size.of(Layer.STORAGE));
    }

    public NetworkPlan(Size size, int accounts, long openingBalance, Signing signing) {
        this(size, accounts, openingBalance, signing, true, NetworkTerms.STANDARD);
    }

    public NetworkPlan(
            Size size, int accounts, long openingBalance, Signing signing, boolean indexed, NetworkTerms terms) {
        this(size, accounts, openingBalance, signing, indexed, false, SPARE, terms);
    }

    /** Returns the demo asset. If the accounts are yet to be opened, its issuer's number lies above all of theirs. */
    public DefineAsset asset() {
        return opened ? new DefineAsset(DEMO_ASSET.asset(), DEMO_ASSET.goods(), 1_000_000_000L * MEMBERS) : DEMO_ASSET;
    }

    public Capacity capacity() {
        return terms.sharedEqually(MEMBERS, size.of(Layer.STORAGE))
                .withLimits(new RecordLimits(Math.ceilDiv(accounts, MEMBERS) + spare.accounts(), spare.holds()));
    }
}
