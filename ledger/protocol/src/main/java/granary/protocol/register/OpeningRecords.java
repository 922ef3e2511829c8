package granary.protocol.register;

import static java.util.stream.Collectors.groupingBy;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.AccountNumbering;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Origins;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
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
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Where a packed account's keyring begins. Its balance follows that. */
    private static final int KEYRING = Long.BYTES + Short.BYTES;

    private static final int ONE_KEY_BYTES = 2 + PublicKey.BYTES;

    /** An account's status, and whether it is an issuer. */
    private static final int FLAG_BYTES = 2;

    /** The leaf of an account with one key, less its asset. */
    private static final int PLAIN_LEAF_BYTES =
            2 * RecordKey.OfAccount.BYTES + Short.BYTES + FLAG_BYTES + ONE_KEY_BYTES + 2 * Long.BYTES + Hash.BYTES;

    private final byte[] packed;
    private final AccountNumbering numbering;
    private final List<DefineAsset> assets;
    private final byte[][] encodedAssets;
    private final long[] issuers;
    private final int[] accountStarts;
    private final List<RegisterRecord> others = new ArrayList<>();

    public OpeningRecords(Genesis genesis, OpeningAccounts opening) {
        packed = opening.packed().array();
        numbering = genesis.numbering();
        var in = new LayoutReader(packed);
        assets = OpeningAccounts.readAssets(in);
        encodedAssets = assets.stream().map(asset -> asset.asset().encode()).toArray(byte[][]::new);
        issuers = assets.stream().mapToLong(DefineAsset::issuer).sorted().toArray();
        accountStarts = new int[Math.clamp(genesis.accounts().count(), 0, packed.length / Long.BYTES)];
        var opened = new int[genesis.members().size()];
        var highest = new long[opened.length];
        Arrays.fill(highest, -1);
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
            opened[member]++;
            highest[member] = number;
        }
        MalformedException.require(count == genesis.accounts().count(), "genesis miscounts the founding accounts");
        addAssets(genesis, issued);
        for (int member = 0; member < opened.length; member++) {
            addBook(genesis, new MemberBook(member, 0, opened[member], 0, highest[member]));
        }
        addCatalogues();
    }

    public int size() {
        return accountStarts.length + others.size();
    }

    /** Returns the leaves from one index up to another, back to back after so many free bytes, and notes where each ends. */
    public byte[] leaves(int from, int until, int freeBytes, int[] ends) {
        var encoded = new byte[until - from][];
        int end = freeBytes;
        for (int index = from; index < until; index++) {
            if (isPlain(index)) {
                end += PLAIN_LEAF_BYTES + assetOf(index).length;
            } else {
                encoded[index - from] = new RegisterLeaf(key((index + 1) % size()), get(index)).encode();
                end += encoded[index - from].length;
            }
            ends[index - from] = end;
        }
        var leaves = new byte[end];
        for (int index = from; index < until; index++) {
            int start = index == from ? freeBytes : ends[index - from - 1];
            byte[] leaf = encoded[index - from];
            if (leaf == null) {
                writePlain(index, leaves, start);
            } else {
                System.arraycopy(leaf, 0, leaves, start, leaf.length);
            }
        }
        return leaves;
    }

    /** Whether this is a well-formed account with one key, which issues nothing, and another account follows it. */
    private boolean isPlain(int index) {
        if (index + 1 >= accountStarts.length) {
            return false;
        }
        int keyring = accountStarts[index] + KEYRING;
        long number = numberOf(index);
        return packed[keyring] == 1
                && packed[keyring + 1] == 1
                && packed[keyring + ONE_KEY_BYTES] >= 0
                && number < Origins.ACCOUNT_LIMIT
                && Arrays.binarySearch(issuers, number) < 0;
    }

    /** Writes what {@link RegisterLeaf} would, over zeros. Making its objects for millions of accounts took a third of a start. */
    private void writePlain(int index, byte[] out, int start) {
        int at = start;
        for (int account = index + 1; account >= index; account--) {
            out[at] = RecordKey.OfAccount.TAG;
            System.arraycopy(packed, accountStarts[account], out, at + 1, Long.BYTES);
            at += RecordKey.OfAccount.BYTES;
        }
        int member = numbering.openerOf(numberOf(index));
        out[at++] = (byte) (member >> Byte.SIZE);
        out[at++] = (byte) member;
        byte[] asset = assetOf(index);
        System.arraycopy(asset, 0, out, at, asset.length);
        System.arraycopy(
                packed,
                accountStarts[index] + KEYRING,
                out,
                at + asset.length + FLAG_BYTES,
                ONE_KEY_BYTES + Long.BYTES);
    }

    private byte[] assetOf(int index) {
        int place = accountStarts[index] + Long.BYTES;
        return encodedAssets[Byte.toUnsignedInt(packed[place]) << Byte.SIZE | Byte.toUnsignedInt(packed[place + 1])];
    }

    private RecordKey key(int index) {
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

    private void addBook(Genesis genesis, MemberBook book) {
        MalformedException.require(
                book.accounts() <= genesis.capacity().limitsOf(book.member()).accounts(),
                "member " + book.member() + " has more founding accounts than its capacity");
        others.add(book);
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
        return (long) LONGS.get(packed, accountStarts[index]);
    }

    private LayoutReader readerAt(int index) {
        return new LayoutReader(packed, accountStarts[index], packed.length - accountStarts[index]);
    }
}
