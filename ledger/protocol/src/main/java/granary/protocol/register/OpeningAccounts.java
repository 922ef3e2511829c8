package granary.protocol.register;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Origins;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The assets and accounts that exist at height 0, packed because there are millions. Genesis pins them by hash. They
 * become records like any others.
 */
public record OpeningAccounts(Bytes packed) {
    /** One founding account. Its number says whose it is, as for any account. */
    public record Opening(long number, AssetId asset, Keyring keys, long balance) {
        public Opening {
            MalformedException.require(
                    number >= 0 && number < Origins.ACCOUNT_LIMIT, "an account's number is out of range");
            MalformedException.require(balance >= 0, "an opening balance cannot be negative");
        }
    }

    /** The accounts come in rising order of number. What an asset's accounts hold counts as issued. */
    public static OpeningAccounts of(List<DefineAsset> assets, Stream<Opening> accounts) {
        List<DefineAsset> sorted = assets.stream()
                .sorted(Comparator.comparing(OpeningAccounts::keyOf))
                .toList();
        var places = new HashMap<AssetId, Integer>();
        sorted.forEach(asset -> places.put(asset.asset(), places.size()));
        var out = new LayoutWriter().u16(sorted.size()).each(sorted);
        accounts.forEachOrdered(account -> {
            Integer place = places.get(account.asset());
            if (place == null) {
                throw new MalformedException("account " + account.number() + " is in an asset that is not founded");
            }
            out.i64(account.number()).u16(place).put(account.keys()).i64(account.balance());
        });
        return new OpeningAccounts(Bytes.wrap(out.toArray()));
    }

    public List<DefineAsset> assets() {
        return readAssets(new LayoutReader(packed.array()));
    }

    /** In rising order of number. Each call decodes them afresh. */
    public Stream<Opening> stream() {
        var in = new LayoutReader(packed.array());
        List<DefineAsset> assets = readAssets(in);
        return Stream.generate(() -> in).takeWhile(_ -> in.remaining() > 0).map(_ -> readAccount(in, assets));
    }

    public OpeningAccountsDigest pin() {
        return new OpeningAccountsDigest(
                Math.toIntExact(stream().count()), HashDomain.OPENING_ACCOUNTS.hash(packed.array()));
    }

    /**
     * Gives every record of height 0, in rising order of key.
     *
     * @throws MalformedException if no transactions could have led to this state
     */
    public void forEachRecord(Genesis genesis, Consumer<RegisterRecord> action) {
        var records = new OpeningRecords(genesis, this);
        IntStream.range(0, records.size()).mapToObj(records::get).forEach(action);
    }

    static List<DefineAsset> readAssets(LayoutReader in) {
        var assets = new ArrayList<DefineAsset>();
        for (int left = in.u16(); left > 0; left--) {
            if (!(Operation.read(in) instanceof DefineAsset asset)) {
                throw new MalformedException("a founding asset is another operation");
            }
            MalformedException.require(
                    assets.isEmpty() || keyOf(assets.getLast()).compareTo(keyOf(asset)) < 0,
                    "the founding assets repeat, or are out of order");
            assets.add(asset);
        }
        return assets;
    }

    static Opening readAccount(LayoutReader in, List<DefineAsset> assets) {
        return new Opening(in.i64(), assets.get(readPlace(in, assets)).asset(), Keyring.read(in), in.i64());
    }

    /** Reads which of the assets an account is in. */
    static int readPlace(LayoutReader in, List<DefineAsset> assets) {
        int place = in.u16();
        MalformedException.require(place < assets.size(), "a founding account is in no founding asset");
        return place;
    }

    private static RecordKey keyOf(DefineAsset asset) {
        return new RecordKey.OfAsset(asset.asset());
    }
}
