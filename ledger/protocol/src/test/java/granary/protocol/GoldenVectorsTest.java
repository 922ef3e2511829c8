package granary.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.wire.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failure here means that a signed or hashed layout changed, which breaks every existing ledger and receipt. */
class GoldenVectorsTest {
    private static final Path VECTORS = Path.of("../..", "docs", "vectors");

    @Test
    void layoutsAreThePublishedOnes() throws IOException {
        var csv = new StringBuilder("name,hex\n");
        vectors()
                .forEach((name, bytes) -> csv.append(name)
                        .append(',')
                        .append(HexFormat.of().formatHex(bytes))
                        .append('\n'));
        Path published = VECTORS.resolve("layouts.csv");
        if (Boolean.getBoolean("granary.rewriteVectors")) {
            Files.writeString(published, csv);
            GenesisFile.write(SignedGenesis.byNobody(Samples.GENESIS), VECTORS.resolve("genesis.json"));
        }
        assertThat(published).hasContent(csv.toString());
    }

    @Test
    void genesisFileIsThePublishedOne(@TempDir Path folder) throws IOException {
        GenesisFile.write(SignedGenesis.byNobody(Samples.GENESIS), folder.resolve("genesis.json"));

        assertThat(folder.resolve("genesis.json")).hasSameTextualContentAs(VECTORS.resolve("genesis.json"));
    }

    private static Map<String, byte[]> vectors() {
        Genesis genesis = Samples.GENESIS;
        Hash batch = Samples.HEADER.header().id();
        var vectors = new LinkedHashMap<String, byte[]>();
        vectors.put("opening-accounts", Samples.ACCOUNTS.packed().array());
        vectors.put("genesis", genesis.encode());
        vectors.put("network", genesis.network().encode());
        vectors.put("body", Samples.ALONE.body().encode());
        vectors.put("body-hash", Samples.ALONE.key().bodyHash().encode());
        vectors.put(
                "to-sign-transactions",
                genesis.bytesToSign(new Signable.About(
                        Signable.Kind.TRANSACTIONS, Samples.ALONE.key().bodyHash())));
        vectors.put("transaction-alone", Samples.ALONE.bytes().array());
        vectors.put("transaction-shared", Samples.SHARED.get(1).bytes().array());
        vectors.put("batch", Samples.BATCH.batch().array());
        vectors.put("piece", Samples.BATCH.pieces().get(3).encode());
        vectors.put("batch-header", Samples.HEADER.header().encode());
        vectors.put("batch-id", batch.encode());
        vectors.put("to-sign-batch-cut", genesis.bytesToSign(SignedHeader.cut(batch)));
        vectors.put("to-sign-piece-held", genesis.bytesToSign(Acknowledgement.held(List.of(batch))));
        vectors.put("acknowledgement", Samples.ACKNOWLEDGEMENTS.getLast().encode());
        vectors.put("availability-certificate", Samples.CERTIFICATE.encode());
        vectors.put("block", Samples.BLOCK_1.encode());
        vectors.put("block-digest", Samples.BLOCK_1.digest().encode());
        vectors.put("to-sign-vote", genesis.bytesToSign(Samples.FINALIZATION.vote()));
        vectors.put("segment", Samples.SEGMENT.encode());
        vectors.put("to-sign-attestation", genesis.bytesToSign(Samples.ATTESTATION));
        vectors.put("to-sign-absence", genesis.bytesToSign(new Absence(Samples.ALONE.key())));
        vectors.put("to-sign-displacement", genesis.bytesToSign(new Displacement(Samples.ALONE.key())));
        vectors.put("seal", Samples.SEAL.encode());
        vectors.put("receipt", Samples.RECEIPT.encode());
        vectors.put("record-proof", Samples.ACCOUNT_3.encode());
        vectors.put(
                "proven-records", Samples.REGISTER.prove(new LeafRange(2, 1)).encode());
        vectors.put("evidence", Samples.DOUBLE_VOTE.encode());
        vectors.put("message-watch", Wire.encode(new ClientMessage.Watch(List.of(Samples.ALONE.key()))));
        vectors.put(
                "batch-header-with-epoch", Samples.cut(Samples.BATCH).header().encode());
        vectors.put(
                "batch-id-with-epoch", Samples.cut(Samples.BATCH).header().id().encode());
        vectors.put("claim", KeySamples.CLAIM.encode());
        vectors.put("body-with-claim", KeySamples.CLAIMED.body().encode());
        vectors.put(
                "to-sign-claims",
                genesis.bytesToSign(new Signable.About(
                        Signable.Kind.CLAIMS, KeySamples.CLAIMED.key().bodyHash())));
        vectors.put("transaction-with-claim", KeySamples.CLAIMED.bytes().array());
        vectors.put("transaction-note", KeySamples.NOTE.bytes().array());
        vectors.put("claim-with-charges", KeySamples.CHARGING.encode());
        vectors.put("daily-counters", KeySamples.COUNTERS.encode());
        vectors.put("key-use", KeySamples.use(4).encode());
        vectors.put("key-log-head", KeySamples.HEAD.encode());
        vectors.put("key-log-page", KeySamples.PAGE.encode());
        return vectors;
    }
}
