package granary.member.ceremony;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import granary.files.settings.HostAndPort;
import granary.member.accounts.FoundingHoldings;
import granary.member.accounts.ListedAccount;
import granary.member.accounts.ListedAsset;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a member's description as JSON. Each of its member and node keys signs the file, so that nobody can
 * claim another's key or alter the text.
 */
public final class MemberDescriptionFile {
    /** The proofs are the signatures of the member's key and then of its nodes' keys, in order. Version 2 has only the first of the member's three keys. */
    record Document(
            int protocolVersion,
            String network,
            String member,
            String memberKey,
            @JsonSetter(nulls = Nulls.SET) @Nullable String governanceKey,
            @JsonSetter(nulls = Nulls.SET) @Nullable String observerKey,
            List<NodeEntry> nodes,
            List<String> proofs,
            RecordLimits limits,
            List<AssetEntry> assets,
            List<AccountEntry> accounts) {}

    record NodeEntry(String layer, String address, String key) {}

    /** The goods are in their fixed layout, after any powers of the issuer, in hexadecimal. */
    record AssetEntry(String code, String goods, long issuer, String heldByOthers) {}

    record AccountEntry(long serial, String asset, String balance, List<String> keys, int threshold) {}

    private MemberDescriptionFile() {}

    /** Reads a description, and verifies its signatures. */
    public static MemberDescription read(Path file) {
        return PublicFiles.readJsonWithOptionalFields(
                file, "description", Document.class, MemberDescriptionFile::proven);
    }

    static void write(MemberDescription description, List<Signer> keys, Path file) {
        byte[] signed = description.bytesToSign();
        PublicFiles.writeJson(
                file,
                new Document(
                        ProtocolVersions.newest(),
                        description.network(),
                        description.member().name(),
                        description.member().clientKey().toString(),
                        description.member().governanceKey().toString(),
                        description.observerKey().orElseThrow().toString(),
                        description.nodes().stream()
                                .map(MemberDescriptionFile::entry)
                                .toList(),
                        keys.stream().map(key -> key.sign(signed).toString()).toList(),
                        description.holdings().limits(),
                        description.holdings().assets().stream()
                                .map(MemberDescriptionFile::entry)
                                .toList(),
                        description.holdings().accounts().stream()
                                .map(MemberDescriptionFile::entry)
                                .toList()));
    }

    private static MemberDescription proven(Document document) {
        MalformedException.require(
                document.protocolVersion() >= ProtocolVersions.FIRST
                        && ProtocolVersions.runs(document.protocolVersion()),
                "it is for another version of the protocol");
        var description = new MemberDescription(
                document.network(),
                new Member(
                        document.member(),
                        PublicFiles.key(document.memberKey()),
                        PublicFiles.key(Objects.requireNonNullElse(document.governanceKey(), document.memberKey()))),
                Optional.ofNullable(document.observerKey()).map(PublicFiles::key),
                document.nodes().stream().map(MemberDescriptionFile::node).toList(),
                new FoundingHoldings(
                        document.assets().stream()
                                .map(MemberDescriptionFile::asset)
                                .toList(),
                        document.accounts().stream()
                                .map(MemberDescriptionFile::account)
                                .toList(),
                        document.limits()));
        List<PublicKey> keys = description.keysToProve();
        MalformedException.require(document.proofs().size() == keys.size(), "it needs one proof for each key");
        byte[] signed = description.bytesToSign();
        for (int i = 0; i < keys.size(); i++) {
            MalformedException.require(
                    Ed25519.SCHEME.verify(
                            keys.get(i),
                            signed,
                            PublicFiles.signature(document.proofs().get(i))),
                    "the key " + keys.get(i) + " has not signed it. It was changed, or its author lacks that key");
        }
        return description;
    }

    private static NodeEntry entry(MemberDescription.Node node) {
        return new NodeEntry(
                node.layer().toString(), node.address().toString(), node.key().toString());
    }

    private static AssetEntry entry(ListedAsset asset) {
        return new AssetEntry(
                asset.code(),
                HexFormat.of()
                        .formatHex(new LayoutWriter()
                                .put(asset.powers())
                                .put(asset.goods())
                                .toArray()),
                asset.issuer(),
                asset.heldByOthers());
    }

    private static AccountEntry entry(ListedAccount account) {
        List<String> keys =
                account.keys().keys().stream().map(PublicKey::toString).toList();
        return new AccountEntry(
                account.serial(),
                account.asset(),
                account.balance(),
                keys,
                account.keys().threshold());
    }

    private static ListedAsset asset(AssetEntry entry) {
        byte[] goods = PublicFiles.bytes(entry.goods(), entry.goods().length() / 2, "an asset's goods");
        return LayoutReader.decode(goods, in -> {
            IssuerPowers powers = IssuerPowers.read(in);
            return new ListedAsset(entry.code(), Goods.read(in), entry.issuer(), entry.heldByOthers(), powers);
        });
    }

    private static ListedAccount account(AccountEntry entry) {
        var keys = new Keyring(
                entry.threshold(), entry.keys().stream().map(PublicFiles::key).toList());
        return new ListedAccount(entry.serial(), entry.asset(), keys, entry.balance());
    }

    private static MemberDescription.Node node(NodeEntry entry) {
        return new MemberDescription.Node(
                PlannedNode.layerNamed(entry.layer()),
                HostAndPort.parse(entry.address()),
                PublicFiles.key(entry.key()));
    }
}
