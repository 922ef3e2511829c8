package granary.protocol.certificate;

import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.HEADER;
import static granary.protocol.Samples.OWN_HEADER;
import static granary.protocol.Samples.VERIFIER;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.Samples;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CertificateBuilderTest {
    private static final Committee SIXTY = Samples.genesis("full", 4, 60, 4).storage();
    private static final List<SignedHeader> HEADERS = IntStream.range(0, 22)
            .mapToObj(serial -> Samples.header(new MemberId(0), 1, serial))
            .toList();

    /** Each holder misses some batches, and divides the rest among its acknowledgements in its own way. */
    @Property(tries = 60)
    void whatItBuildsVerifiesAndHasEveryBatchWithAQuorum(@ForAll long seed) {
        var random = new Random(seed);
        List<SignedHeader> headers = HEADERS.subList(0, 1 + random.nextInt(8));
        var parts = new ArrayList<Part>();
        for (int holder = 0; holder < GENESIS.storage().size(); holder++) {
            var taken = new ArrayList<>(headers);
            taken.removeIf(_ -> random.nextInt(4) == 0);
            Collections.shuffle(taken, random);
            while (!taken.isEmpty()) {
                List<SignedHeader> some = taken.subList(0, 1 + random.nextInt(taken.size()));
                parts.add(Part.of(Samples.acknowledge(holder, some)));
                some.clear();
            }
        }
        var builder = new CertificateBuilder(GENESIS.storage());

        headers.forEach(header -> builder.add(header, naming(header, parts)));

        AvailabilityCertificate built = builder.build();
        assertThat(VERIFIER.storage().certificate(built).holds()).isTrue();
        assertThat(built.batches())
                .isEqualTo(headers.stream()
                        .filter(header -> naming(header, parts).size() >= 4)
                        .toList());
        assertThat(built.bytes()).isEqualTo(built.encode().length);
        assertThat(LayoutReader.decode(built.encode(), AvailabilityCertificate::read))
                .isEqualTo(built);
    }

    /** Release 0.4 cannot read such a certificate. */
    @Test
    void aGroupOfMoreThanAnAcknowledgementIsMalformedBeforeVersionThree() {
        List<Hash> others = Collections.nCopies(1, Hash.ZERO);
        List<Integer> names = Collections.nCopies(Acknowledgement.MAX_BATCHES + 1, 0);
        var forged = Samples.signedBy(Layer.STORAGE, 1, Acknowledgement.held(others));
        var certificate = new AvailabilityCertificate(
                List.of(), others, List.of(new AvailabilityCertificate.Group(names, forged)));

        assertThat(IntStream.of(ProtocolVersions.FIRST, ProtocolVersions.THIRD)
                        .mapToObj(version -> new Verifier(GENESIS.atVersion(version), Ed25519.SCHEME))
                        .map(verifier -> verifier.storage().certificate(certificate)))
                .containsExactly(new Rejected<>(Fault.MALFORMED), new Rejected<>(Fault.BAD_SIGNATURE));
    }

    @Test
    void theFirstBatchFitsThoughEveryAcknowledgementIsFullOfItsOwnJunk() {
        var random = new Random(1);
        var builder = new CertificateBuilder(SIXTY);

        assertThat(builder.add(HEADER, padded(HEADER, 40, Acknowledgement.MAX_BATCHES - 1, random)))
                .isTrue();
        assertThat(builder.add(OWN_HEADER, padded(OWN_HEADER, 40, Acknowledgement.MAX_BATCHES - 1, random)))
                .isFalse();

        assertThat(builder.build().batches()).containsExactly(HEADER);
        assertThat(builder.build().encode().length).isLessThanOrEqualTo(AvailabilityCertificate.maxBytes(SIXTY));
    }

    @Property(tries = 40)
    void itNeverOutgrowsWhatVotersAccept(@ForAll long seed) {
        var random = new Random(seed);
        var builder = new CertificateBuilder(SIXTY);
        int junk = random.nextInt(Acknowledgement.MAX_BATCHES);

        for (SignedHeader header : HEADERS) {
            builder.add(header, padded(header, 40 + random.nextInt(21), random.nextInt(junk + 1), random));
        }

        AvailabilityCertificate built = builder.build();
        assertThat(built.batches()).startsWith(HEADERS.getFirst());
        assertThat(built.encode().length)
                .isEqualTo(built.bytes())
                .isLessThanOrEqualTo(AvailabilityCertificate.maxBytes(SIXTY));
    }

    @Test
    void aTicksBatchesShareOneQuorumOfSignaturesAndTheJunkOfTwentyHoldersIsLeftOut() {
        var random = new Random(1);
        List<Hash> tick = HEADERS.stream().map(signed -> signed.header().id()).toList();
        List<Part> parts = IntStream.range(0, 60)
                .mapToObj(holder -> new Part(
                        holder < 20
                                ? Stream.concat(tick.stream(), junk(5, random)).toList()
                                : tick,
                        holder,
                        HEADER.signature()))
                .toList();
        var builder = new CertificateBuilder(SIXTY);

        HEADERS.forEach(header -> builder.add(header, parts));

        assertThat(builder.build().batches()).isEqualTo(HEADERS);
        assertThat(builder.build().others()).isEmpty();
        assertThat(builder.parts()).hasSize(40);
    }

    @Test
    void aBatchIsRefusedOneHolderShortOrASecondTime() {
        List<Part> parts = Samples.ACKNOWLEDGEMENTS.stream().map(Part::of).toList();
        var builder = new CertificateBuilder(GENESIS.storage());

        assertThat(builder.add(HEADER, parts.subList(0, 3))).isFalse();
        assertThat(builder.build()).isEqualTo(AvailabilityCertificate.EMPTY);
        assertThat(builder.add(HEADER, parts)).isTrue();
        assertThat(builder.add(HEADER, parts)).isFalse();
    }

    private static List<Part> naming(SignedHeader header, List<Part> parts) {
        Hash id = header.header().id();
        return parts.stream().filter(part -> part.ids().contains(id)).toList();
    }

    /** The builder checks no signature, so any will do. */
    private static List<Part> padded(SignedHeader header, int holders, int junk, Random random) {
        return IntStream.range(0, holders)
                .mapToObj(holder -> new Part(
                        Stream.concat(
                                        junk(junk, random),
                                        Stream.of(header.header().id()))
                                .toList(),
                        holder,
                        header.signature()))
                .toList();
    }

    private static Stream<Hash> junk(int count, Random random) {
        return random.longs(count).mapToObj(number -> HashDomain.BATCH_HEADER.hash(out -> out.i64(number)));
    }
}
