package granary.protocol.genesis;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.JsonErrors;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads and writes genesis as JSON, with the opening accounts in a binary file beside it that only executors and
 * auditors need. A file that cannot be used gives a {@link MalformedException} that names it and says why.
 */
public final class GenesisFile {
    private static final String SIGNATURES = "signatures";

    /** The files of release 0.2 lack this field. */
    private static final String PAYMENT_KEYS = "payment_keys";

    /** Only a network with short volumes has this field. */
    private static final String VOLUME_BLOCKS = "volume_blocks";

    /** These three came with version 3. The keys are fields of a member, which may have no observer. */
    private static final String TRIAL = "trial";

    private static final String GOVERNANCE_KEY = "governance_key";
    private static final String OBSERVER_KEY = "observer_key";

    /** Only a network that prunes from its start has this field. */
    private static final String PRUNING = "pruning";

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    /** {@code network} repeats the hash of the rest, so that a damaged file is noticed and not taken for another network. */
    record Document(
            int protocolVersion,
            String network,
            String name,
            long createdMillis,
            Timing timing,
            CapacityEntry capacity,
            int accounts,
            String accountsHash,
            List<MemberEntry> members,
            List<SeatEntry> ordering,
            List<SeatEntry> storage,
            List<SeatEntry> execution) {}

    record CapacityEntry(
            int perSecond, List<Integer> reservations, List<Integer> dispersers, List<RecordLimits> limits) {}

    record PruningEntry(List<Integer> archivers, int keepSeconds) {}

    record MemberEntry(String name, String clientKey) {}

    record SeatEntry(int member, String key, String host, int port) {}

    record SignatureEntry(int member, String signature) {}

    private GenesisFile() {}

    /** Builds the parser, which takes longer than reading a file does. */
    public static void preload() {
        var _ = JSON.readerFor(Document.class);
        var _ = JSON.readerFor(SignatureEntry[].class);
        var _ = JSON.readTree("{}");
    }

    /**
     * Reads a genesis without checking the members' signatures. That is enough for checking proofs against a file that
     * one already trusts.
     */
    public static Genesis read(Path file) {
        return readSigned(file).genesis();
    }

    /** Refuses a genesis that any of its members has not signed, or that none should have. */
    public static Genesis readAgreed(Path file) {
        SignedGenesis signed = readSigned(file);
        List<String> missing = signed.missing();
        if (!missing.isEmpty()) {
            throw new MalformedException(
                    "the genesis file %s lacks a valid signature from %s. Use the file that 'granary ceremony gather' completed"
                            .formatted(file, String.join(", ", missing)));
        }
        List<String> hazards = signed.genesis().hazards();
        MalformedException.require(
                hazards.isEmpty(), "the genesis file " + file + " is unsafe: " + String.join("; ", hazards));
        return signed.genesis();
    }

    public static SignedGenesis readSigned(Path file) {
        byte[] json = contents(file);
        try {
            return parseSigned(json);
        } catch (OtherProtocolException e) {
            throw e;
        } catch (MalformedException e) {
            throw new MalformedException("the genesis file " + file + " is broken: " + e.getMessage());
        }
    }

    public static Genesis parse(byte[] json) {
        return parseSigned(json).genesis();
    }

    private static SignedGenesis parseSigned(byte[] json) {
        try {
            if (!(JSON.readTree(json) instanceof ObjectNode fields)) {
                throw new MalformedException("it is not a JSON object");
            }
            // Another version's file may have other fields, so this comes before any complaint about those.
            JsonNode version = fields.path("protocol_version");
            if (version.isInt() && !isKnown(version.intValue())) {
                throw new OtherProtocolException(version.intValue());
            }
            JsonNode signatures = fields.remove(SIGNATURES);
            JsonNode paymentKeys = fields.remove(PAYMENT_KEYS);
            MalformedException.require(
                    paymentKeys == null || paymentKeys.equals(BooleanNode.TRUE), PAYMENT_KEYS + " can only be true");
            JsonNode volumeBlocks = fields.remove(VOLUME_BLOCKS);
            MalformedException.require(
                    volumeBlocks == null || volumeBlocks.isInt(), VOLUME_BLOCKS + " must be a whole number");
            Volumes volumes = volumeBlocks == null ? Volumes.STANDARD : new Volumes(volumeBlocks.intValue());
            JsonNode trial = fields.remove(TRIAL);
            MalformedException.require(trial == null || trial.equals(BooleanNode.TRUE), TRIAL + " can only be true");
            JsonNode pruning = fields.remove(PRUNING);
            Map<Integer, PublicKey> governanceKeys = takeKeys(fields, GOVERNANCE_KEY);
            Map<Integer, PublicKey> observerKeys = takeKeys(fields, OBSERVER_KEY);
            Document document = JSON.treeToValue(fields, Document.class);
            Genesis read = toGenesis(document, governanceKeys)
                    .with(volumes)
                    .with(pruning == null ? Pruning.NONE : pruning(JSON.treeToValue(pruning, PruningEntry.class)))
                    .asTrial(trial != null)
                    .withObserverKeys(observerKeys);
            MalformedException.require(
                    read.network().toString().equals(document.network()),
                    "its contents do not hash to the network that it names, so it has been changed");
            Genesis genesis = paymentKeys == null ? read.fromBeforePaymentKeys() : read;
            return signatures == null
                    ? SignedGenesis.byNobody(genesis)
                    : new SignedGenesis(genesis, signatures(JSON.treeToValue(signatures, SignatureEntry[].class)));
        } catch (JacksonException e) {
            throw new MalformedException(JsonErrors.describe(e));
        }
    }

    public static void write(SignedGenesis signed, Path file) throws IOException {
        Files.writeString(file, toJson(signed));
    }

    public static String toJson(SignedGenesis signed) {
        Genesis genesis = signed.genesis();
        Capacity capacity = genesis.capacity();
        var document = new Document(
                genesis.version(),
                genesis.network().toString(),
                genesis.name(),
                genesis.createdMillis(),
                genesis.timing(),
                new CapacityEntry(
                        capacity.perSecond(), capacity.reservations(), capacity.dispersers(), capacity.limits()),
                genesis.accounts().count(),
                genesis.accounts().hash().toString(),
                genesis.members().stream()
                        .map(member -> new MemberEntry(
                                member.name(), member.clientKey().toString()))
                        .toList(),
                entries(genesis.ordering()),
                entries(genesis.storage()),
                entries(genesis.execution()));
        ObjectNode fields = JSON.valueToTree(document);
        for (int index = 0; index < genesis.members().size(); index++) {
            var entry = (ObjectNode) fields.get("members").get(index);
            Member member = genesis.members().get(index);
            if (!member.governsByClientKey()) {
                entry.put(GOVERNANCE_KEY, member.governanceKey().toString());
            }
            genesis.observerKeyOf(index).ifPresent(key -> entry.put(OBSERVER_KEY, key.toString()));
        }
        if (genesis.isTrial()) {
            fields.put(TRIAL, true);
        }
        if (!genesis.predatesPaymentKeys()) {
            fields.put(PAYMENT_KEYS, true);
        }
        if (!genesis.volumes().equals(Volumes.STANDARD)) {
            fields.put(VOLUME_BLOCKS, genesis.volumes().blocks());
        }
        Pruning pruning = genesis.terms().pruning();
        if (pruning.prunes()) {
            fields.putPOJO(PRUNING, new PruningEntry(pruning.archivers(), pruning.keepSeconds()));
        }
        signed.signatures()
                .forEach((member, signature) ->
                        fields.withArray(SIGNATURES).addPOJO(new SignatureEntry(member, signature.toString())));
        return JSON.writeValueAsString(fields) + "\n";
    }

    public static Bytes readPinnedAccounts(Genesis genesis, Path genesisFile) {
        Path file = accountsBeside(genesisFile);
        byte[] packed = contents(file);
        if (!HashDomain.OPENING_ACCOUNTS.hash(packed).equals(genesis.accounts().hash())) {
            throw new MalformedException(file + " does not hold the opening accounts that genesis names");
        }
        return Bytes.wrap(packed);
    }

    public static Path accountsBeside(Path genesisFile) {
        return genesisFile.resolveSibling("accounts.bin");
    }

    private static byte[] contents(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException e) {
            throw new MalformedException("there is no file " + file);
        } catch (IOException e) {
            throw new MalformedException("cannot read " + file + ": " + e.getMessage());
        }
    }

    private static boolean isKnown(int version) {
        return version >= ProtocolVersions.FIRST && ProtocolVersions.runs(version);
    }

    /** Removes that field from each member that has it, and returns the keys by member. */
    private static Map<Integer, PublicKey> takeKeys(ObjectNode fields, String name) {
        var keys = new TreeMap<Integer, PublicKey>();
        JsonNode members = fields.path("members");
        for (int index = 0; index < members.size(); index++) {
            if (members.path(index) instanceof ObjectNode member && member.has(name)) {
                JsonNode key = member.remove(name);
                keys.put(index, fromHex(key.isString() ? key.stringValue() : "", PublicKey::read));
            }
        }
        return keys;
    }

    private static Genesis toGenesis(Document document, Map<Integer, PublicKey> governanceKeys) {
        MalformedException.require(isKnown(document.protocolVersion()), "it is for another version of the protocol");
        var members = new ArrayList<Member>();
        for (MemberEntry entry : document.members()) {
            PublicKey clientKey = fromHex(present(entry).clientKey(), PublicKey::read);
            members.add(new Member(entry.name(), clientKey, governanceKeys.getOrDefault(members.size(), clientKey)));
        }
        return new Genesis(
                        document.name(),
                        document.createdMillis(),
                        document.timing(),
                        capacity(document.capacity()),
                        members,
                        List.of(
                                committee(Layer.ORDERING, document.ordering()),
                                committee(Layer.STORAGE, document.storage()),
                                committee(Layer.EXECUTION, document.execution())),
                        new OpeningAccountsDigest(document.accounts(), fromHex(document.accountsHash(), Hash::read)))
                .atVersion(document.protocolVersion());
    }

    private static SortedMap<Integer, Signature> signatures(SignatureEntry @Nullable [] entries) {
        var signatures = new TreeMap<Integer, Signature>();
        for (SignatureEntry entry : present(entries)) {
            String hex = present(entry).signature();
            MalformedException.require(hex.matches("\\p{XDigit}{128}"), "a signature is not 128 hex digits");
            signatures.put(entry.member(), Signature.of(HexFormat.of().parseHex(hex)));
        }
        return signatures;
    }

    private static Pruning pruning(@Nullable PruningEntry entry) {
        List<Integer> archivers =
                present(entry).archivers().stream().map(GenesisFile::present).toList();
        MalformedException.require(!archivers.isEmpty(), PRUNING + " needs archivers");
        return new Pruning(archivers, present(entry).keepSeconds());
    }

    private static Capacity capacity(CapacityEntry entry) {
        return new Capacity(
                entry.perSecond(),
                entry.reservations().stream().map(GenesisFile::present).toList(),
                entry.dispersers().stream().map(GenesisFile::present).toList(),
                entry.limits().stream().map(GenesisFile::present).toList());
    }

    private static Committee committee(Layer layer, List<SeatEntry> entries) {
        return new Committee(
                layer,
                entries.stream()
                        .map(GenesisFile::present)
                        .map(GenesisFile::seat)
                        .toList());
    }

    private static Seat seat(SeatEntry entry) {
        MalformedException.require(entry.port() >= 0 && entry.port() <= 0xffff, entry.port() + " is not a port");
        return new Seat(entry.member(), fromHex(entry.key(), PublicKey::read), entry.host(), entry.port());
    }

    private static List<SeatEntry> entries(Committee committee) {
        return committee.seats().stream()
                .map(seat -> new SeatEntry(seat.member(), seat.key().toString(), seat.host(), seat.port()))
                .toList();
    }

    private static <T> T fromHex(String hex, Function<LayoutReader, T> read) {
        MalformedException.require(hex.matches("\\p{XDigit}{64}"), "a key or hash is not 64 hex digits");
        return LayoutReader.decode(HexFormat.of().parseHex(hex), read);
    }

    private static <T> T present(@Nullable T value) {
        if (value == null) {
            throw new MalformedException("a value is null");
        }
        return value;
    }
}
