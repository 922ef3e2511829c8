package granary.protocol.list;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.TransactionId;
import java.util.Collections;
import java.util.List;

/** Says which records belong to a list. A list is in the order of its records' keys. */
public sealed interface Selection extends Encodable {
    static Selection read(LayoutReader in) {
        return switch (in.u8()) {
            case 1 -> new AccountsOf(in.u16());
            case 2 -> new HoldersOf(AssetId.read(in));
            case 3 -> new HoldsOf(in.i64(), in.flag(), in.flag());
            case 4 -> new HoldersAmong(AssetId.read(in), in.each(in.u16(), LayoutReader::i64));
            default -> throw new MalformedException("unknown kind of list");
        };
    }

    boolean matches(RegisterRecord record);

    /** Returns the cursor of the first page, which is the lowest key that a record of the list could have. */
    default RecordKey start() {
        return new RecordKey.OfAccount(0);
    }

    /** Reads the text of a cursor, as {@link ListPage#nextCursor} gives it. */
    default RecordKey cursor(String text) {
        MalformedException.require(
                text.matches("[0-9]{1,18}"), "the cursor of a list of accounts is an account's number");
        return new RecordKey.OfAccount(Long.parseLong(text));
    }

    /** The accounts that a member manages, closed ones included. */
    record AccountsOf(int member) implements Selection {
        public AccountsOf {
            MalformedException.require(member >>> 16 == 0, "no member has that number");
        }

        @Override
        public boolean matches(RegisterRecord record) {
            return record instanceof Account account && account.member() == member;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(1).u16(member);
        }
    }

    /** The accounts in an asset at all members, empty and closed ones included. */
    record HoldersOf(AssetId asset) implements Selection {
        @Override
        public boolean matches(RegisterRecord record) {
            return record instanceof Account account && account.asset().equals(asset);
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(2).put(asset);
        }
    }

    /** The active holds that are placed on an account, or in its favour, or both. */
    record HoldsOf(long account, boolean asPayer, boolean asPayee) implements Selection {
        private static final HoldId LOWEST = new HoldId(0, new TransactionId(0x7000, 1L << 63), 0);

        /** The side is the account's part in the holds: {@code payer}, {@code payee} or {@code both}. */
        public static HoldsOf onSide(long account, String side) {
            MalformedException.require(
                    List.of("both", "payer", "payee").contains(side), "the side must be payer, payee or both");
            return new HoldsOf(account, !side.equals("payee"), !side.equals("payer"));
        }

        @Override
        public boolean matches(RegisterRecord record) {
            return record instanceof Hold hold
                    && hold.state() == Hold.State.ACTIVE
                    && ((asPayer && hold.terms().from() == account)
                            || (asPayee && hold.terms().to() == account));
        }

        @Override
        public RecordKey start() {
            return new RecordKey.OfHold(LOWEST);
        }

        @Override
        public RecordKey cursor(String text) {
            return new RecordKey.OfHold(HoldId.parse(text));
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(3).i64(account).flag(asPayer).flag(asPayee);
        }
    }

    /** Those of some accounts, given in rising order, that are in an asset. An entry does not name its asset, so an asset's feed asks this. */
    record HoldersAmong(AssetId asset, List<Long> accounts) implements Selection {
        /** The most accounts that one query names. It is more than a page of an asset's feed can have. */
        public static final int MAX_ACCOUNTS = 16_384;

        public HoldersAmong {
            accounts = List.copyOf(accounts);
            MalformedException.require(accounts.size() <= MAX_ACCOUNTS, "a query names too many accounts");
            long previous = -1;
            for (long account : accounts) {
                MalformedException.require(account > previous, "a query's accounts must be in rising order");
                previous = account;
            }
        }

        @Override
        public boolean matches(RegisterRecord record) {
            return record instanceof Account account
                    && account.asset().equals(asset)
                    && Collections.binarySearch(accounts, account.number()) >= 0;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(4).put(asset).u16(accounts.size());
            accounts.forEach(out::i64);
        }
    }
}
