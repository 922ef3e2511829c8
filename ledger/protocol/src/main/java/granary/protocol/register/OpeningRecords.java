package granary.protocol.register;

import static java.util.stream.Collectors.groupingBy;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.AccountNumbering;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.DefineAsset;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Every record of height 0, in rising order of key. Any thread may read any of them, so a start decodes them on all cores.
 * A {@link MalformedException}, here or from {@link #get}, says that no transactions could have led to this state.
 */
public final class OpeningRecords {
    private static final long LOW_HALF = 0xffff_ffffL;

    private final byte[] packed;
    private final AccountNumbering numbering;
    private final List<DefineAsset> assets;
    private final long[] issuers;
    private final int[] accountStarts;
    private final List<RegisterRecord> others = new ArrayList<>();

    public OpeningRecords(Genesis genesis, OpeningAccounts opening) {
        packed = opening.packed().array();
        numbering = genesis.numbering();
        var in = new LayoutReader(packed);
        assets = OpeningAccounts.readAssets(in);
        issuers = assets.stream().mapToLong(DefineAsset::issuer).sorted().toArray();
        accountStarts = new int[Math.clamp(genesis.accounts().count(), 0, packed.length / Long.BYTES)];
        var books = new MemberBook[genesis.members().size()];
        Arrays.setAll(books, MemberBook::empty);
        // The halves of the balances are summed apart, so neither sum can overflow.
        var issued = new long[assets.size()][2];
        int count = 0;
        for (long previous = -1; in.remaining() > 0; count++) {
            MalformedException.require(count < accountStarts.length, "genesis miscounts the founding accounts");
            accountStarts[count] = in.position();
            long number = in.i64();
            MalformedException.require(number > previous, "the founding accounts' numbers do not rise");
            previous = number;
            long[] sums = issued[OpeningAccounts.readPlace(in, assets)];
            Keyring.skip(in);
            long balance = in.i64();
            sums[0] += balance >>> Integer.SIZE;
            sums[1] += balance & LOW_HALF;
            int member = numbering.openerOf(number);
            books[member] = books[member].withAccount(number);
        }
        MalformedException.require(count == genesis.accounts().count(), "genesis miscounts the founding accounts");
        addAssets(genesis, issued);
        addBooks(genesis, books);
        addCatalogues();
    }

    public int size() {
        return accountStarts.length + others.size();
    }

    public RecordKey key(int index) {
        return index < accountStarts.length
                ? new RecordKey.OfAccount(numberOf(index))
                : get(index).key();
    }

    public RegisterRecord get(int index) {
        if (index >= accountStarts.length) {
            return others.get(index - accountStarts.length);
        }
        OpeningAccounts.Opening account = OpeningAccounts.readAccount(readerAt(index), assets);
        return new Account(
                account.number(),
                numbering.openerOf(account.number()),
                account.asset(),
                AccountStatus.OPEN,
                Arrays.binarySearch(issuers, account.number()) >= 0,
                account.keys(),
                account.balance(),
                0,
                Hash.ZERO);
    }

    private void addAssets(Genesis genesis, long[][] issued) {
        for (int place = 0; place < assets.size(); place++) {
            DefineAsset asset = assets.get(place);
            MalformedException.require(
                    hasAccount(asset.issuer())
                            && numbering.openerOf(asset.issuer())
                                    == asset.asset().member(),
                    "the issuer of " + asset.asset() + " is not a founding account of that member");
            MalformedException.require(
                    asset.version() <= genesis.version(), "an issuer has no powers in that version of the protocol");
            others.add(Asset.definedBy(asset)
                    .withIssued(BigInteger.valueOf(issued[place][0])
                            .shiftLeft(Integer.SIZE)
                            .add(BigInteger.valueOf(issued[place][1]))));
        }
    }

    private void addBooks(Genesis genesis, MemberBook[] books) {
        for (MemberBook book : books) {
            MalformedException.require(
                    book.accounts()
                            <= genesis.capacity().limitsOf(book.member()).accounts(),
                    "member " + book.member() + " has more founding accounts than its capacity");
            others.add(book);
        }
    }

    private void addCatalogues() {
        assets.stream()
                .map(DefineAsset::asset)
                .collect(groupingBy(AssetId::member, TreeMap::new, Collectors.toList()))
                .forEach((member, own) -> {
                    MalformedException.require(
                            own.size() <= Catalogue.MAX_ASSETS, "member " + member + " has too many assets");
                    others.add(new Catalogue(member, own));
                });
    }

    private boolean hasAccount(long number) {
        int low = 0;
        for (int high = accountStarts.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (numberOf(middle) < number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < accountStarts.length && numberOf(low) == number;
    }

    private long numberOf(int index) {
        return readerAt(index).i64();
    }

    private LayoutReader readerAt(int index) {
        return new LayoutReader(packed, accountStarts[index], packed.length - accountStarts[index]);
    }
}
