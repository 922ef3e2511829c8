package granary.protocol.register;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Origins;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
        List<DefineAsset> assets = assets();
        var books = new MemberBook[genesis.members().size()];
        Arrays.setAll(books, MemberBook::empty);
        var issued = new HashMap<AssetId, BigInteger>();
        Set<Long> unseenIssuers = assets.stream().map(DefineAsset::issuer).collect(toCollection(HashSet::new));
        long previous = -1;
        for (Opening account : (Iterable<Opening>) stream()::iterator) {
            long number = account.number();
            MalformedException.require(number > previous, "the founding accounts' numbers do not rise");
            previous = number;
            int member = genesis.memberOf(number);
            books[member] = books[member].withAccount(number);
            issued.merge(account.asset(), BigInteger.valueOf(account.balance()), BigInteger::add);
            action.accept(new Account(
                    number,
                    member,
                    account.asset(),
                    AccountStatus.OPEN,
                    unseenIssuers.remove(number),
                    account.keys(),
                    account.balance(),
                    0,
                    Hash.ZERO));
        }
        for (DefineAsset asset : assets) {
            MalformedException.require(
                    !unseenIssuers.contains(asset.issuer())
                            && genesis.memberOf(asset.issuer()) == asset.asset().member(),
                    "the issuer of " + asset.asset() + " is not a founding account of that member");
            MalformedException.require(
                    asset.version() <= genesis.version(), "an issuer has no powers in that version of the protocol");
            action.accept(Asset.definedBy(asset).withIssued(issued.getOrDefault(asset.asset(), BigInteger.ZERO)));
        }
        for (MemberBook book : books) {
            MalformedException.require(
                    book.accounts()
                            <= genesis.capacity().limitsOf(book.member()).accounts(),
                    "member " + book.member() + " has more founding accounts than its capacity");
            action.accept(book);
        }
        MalformedException.require(
                Stream.of(books).mapToLong(MemberBook::accounts).sum()
                        == genesis.accounts().count(),
                "genesis miscounts the founding accounts");
        assets.stream()
                .map(DefineAsset::asset)
                .collect(groupingBy(AssetId::member, TreeMap::new, Collectors.toList()))
                .forEach((member, own) -> {
                    MalformedException.require(
                            own.size() <= Catalogue.MAX_ASSETS, "member " + member + " has too many assets");
                    action.accept(new Catalogue(member, own));
                });
    }

    private static List<DefineAsset> readAssets(LayoutReader in) {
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

    private static Opening readAccount(LayoutReader in, List<DefineAsset> assets) {
        long number = in.i64();
        int place = in.u16();
        MalformedException.require(place < assets.size(), "a founding account is in no founding asset");
        return new Opening(number, assets.get(place).asset(), Keyring.read(in), in.i64());
    }

    private static RecordKey keyOf(DefineAsset asset) {
        return new RecordKey.OfAsset(asset.asset());
    }
}
