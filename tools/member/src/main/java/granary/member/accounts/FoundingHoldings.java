package granary.member.accounts;

import granary.client.trade.TradeException;
import granary.files.csv.BadRows;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.OpeningAccounts.Opening;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.DefineAsset;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The assets, the accounts (in order of serial) and the record limits that one member puts into genesis. */
public record FoundingHoldings(List<ListedAsset> assets, List<ListedAccount> accounts, RecordLimits limits)
        implements Encodable {
    /** The files and limits that a member gives to the ceremony. What it leaves out is empty, or the default. */
    public record Source(
            Optional<Path> assets,
            Optional<Path> accounts,
            Optional<Integer> maxAccounts,
            Optional<Integer> maxHolds) {}

    public FoundingHoldings {
        assets = List.copyOf(assets);
        accounts = List.copyOf(accounts);
        for (int i = 1; i < accounts.size(); i++) {
            MalformedException.require(
                    accounts.get(i - 1).serial() < accounts.get(i).serial(), "the accounts' serials do not rise");
        }
        MalformedException.require(
                accounts.size() <= limits.accounts(),
                "%,d accounts are listed, but there is to be room for only %,d"
                        .formatted(accounts.size(), limits.accounts()));
        for (ListedAsset asset : assets) {
            MalformedException.require(
                    accounts.stream().anyMatch(account -> account.serial() == asset.issuer()),
                    "the issuer of %s is the serial %d, which no listed account has"
                            .formatted(asset.code(), asset.issuer()));
        }
    }

    /** Reads the files, and checks all that can be checked without the other members' lists. */
    public static FoundingHoldings read(Source source, PublicKey membersOwn) {
        List<ListedAsset> assets = source.assets.map(ListedAsset::read).orElse(List.of());
        List<ListedAccount> accounts = source.accounts
                .map(file -> readAccounts(file, assets, membersOwn))
                .orElse(List.of());
        int roomy = Math.max(RecordLimits.STANDARD.accounts(), accounts.size() + accounts.size() / 4);
        return new FoundingHoldings(
                assets,
                accounts,
                new RecordLimits(
                        source.maxAccounts.orElse(roomy), source.maxHolds.orElse(RecordLimits.STANDARD.holds())));
    }

    public Stream<DefineAsset> definitions(int member, int members) {
        return assets.stream().map(asset -> asset.definition(member, members));
    }

    /** Returns the accounts as genesis has them, among these members and with these founding assets. */
    public Stream<Opening> openings(int member, List<String> memberNames, List<DefineAsset> founded) {
        var byName = new HashMap<String, DefineAsset>();
        return accounts.stream().map(account -> {
            try {
                DefineAsset asset = byName.computeIfAbsent(account.asset(), _ -> {
                    account.requireNamedIssuer();
                    return find(account.assetId(member, memberNames), founded);
                });
                return new Opening(
                        ListedAccount.numberOf(account.serial(), member, memberNames.size()),
                        asset.asset(),
                        account.keys(),
                        account.minorUnits(asset.goods().scale()));
            } catch (MalformedException | TradeException e) {
                throw new MalformedException("%s's account with the serial %d, in %s: %s"
                        .formatted(memberNames.get(member), account.serial(), account.asset(), e.getMessage()));
            }
        });
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(assets.size()).each(assets).i32(accounts.size()).each(accounts).put(limits);
    }

    private static DefineAsset find(AssetId id, List<DefineAsset> founded) {
        return founded.stream()
                .filter(asset -> asset.asset().equals(id))
                .findFirst()
                .orElseThrow(() -> new MalformedException("that member founds no such asset"));
    }

    private static List<ListedAccount> readAccounts(Path file, List<ListedAsset> assets, PublicKey membersOwn) {
        Map<String, Integer> scales = assets.stream()
                .collect(Collectors.toMap(
                        ListedAsset::code, asset -> asset.goods().scale()));
        var bad = new BadRows(file);
        Keyring own = Keyring.of(membersOwn);
        List<ListedAccount.OnLine> rows = ListedAccount.read(
                file, false, _ -> own, listed -> scales.getOrDefault(listed.asset(), Integer.MAX_VALUE), bad);
        for (ListedAccount.OnLine row : rows) {
            ListedAccount account = row.account();
            Integer scale = scales.get(account.asset());
            if (scale != null) {
                bad.check(row.line(), () -> account.minorUnits(scale));
            } else if (!account.asset().contains("@")) {
                bad.add(
                        row.line(),
                        "you list no asset %1$s. Write another member's as %1$s@MEMBER".formatted(account.asset()));
            } else {
                bad.check(row.line(), account::requireNamedIssuer);
            }
        }
        bad.refuseIfAny();
        return rows.stream().map(ListedAccount.OnLine::account).toList();
    }
}
