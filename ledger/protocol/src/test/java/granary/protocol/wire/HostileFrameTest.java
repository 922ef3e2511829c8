package granary.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import com.sun.management.ThreadMXBean;
import granary.protocol.Samples;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Committee;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.wire.generated.ClientProto.Client;
import granary.protocol.wire.generated.EnvelopeProto.Envelope;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Frames that are small enough to be let in, and built to take far more memory once they are decoded. */
class HostileFrameTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    @Test
    void halfAMillionUnknownFields() throws IOException {
        var frame = new ByteArrayOutputStream();
        var out = CodedOutputStream.newInstance(frame);
        for (int field = 100; out.getTotalBytesWritten() < LinkRule.MAX_FRAME_BYTES - 100; field++) {
            out.writeBool(field, true);
        }
        out.flush();

        assertRefusedCheaply(frame.toByteArray());
    }

    @Test
    void unknownFieldsHiddenInAGroup() throws IOException {
        var frame = new ByteArrayOutputStream();
        var out = CodedOutputStream.newInstance(frame);
        out.writeTag(99, WireFormat.WIRETYPE_START_GROUP);
        for (int field = 100; out.getTotalBytesWritten() < LinkRule.MAX_FRAME_BYTES - 100; field++) {
            out.writeBool(field, true);
        }
        out.writeTag(99, WireFormat.WIRETYPE_END_GROUP);
        out.flush();

        assertRefusedCheaply(frame.toByteArray());
    }

    @Test
    void twoMillionEmptyMessages() {
        var outcomes = Client.Outcomes.newBuilder()
                .addAllBlocks(Collections.nCopies(2_000_000, Client.BlockResults.getDefaultInstance()));

        assertRefusedCheaply(Envelope.newBuilder()
                .setClient(Client.newBuilder().setOutcomes(outcomes))
                .build()
                .toByteArray());
    }

    /** Whoever is sent a block keeps its certificate before checking it. */
    @Test
    void aCertificateWithMoreSignersThanAnyCommitteeHas() {
        assertThat(LayoutReader.decode(certificateWith(Committee.MAX_SIZE), AvailabilityCertificate::read))
                .isNotNull();
        assertThatThrownBy(() -> LayoutReader.decode(certificateWith(60_000), AvailabilityCertificate::read))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void theHonestMessageWithTheMostFieldsStillPasses() {
        var block = new BlockResults(Samples.RECEIPT.block(), List.of(Samples.RECEIPT.proven()));
        var outcomes = new ClientMessage.Outcomes(Samples.SEAL, Collections.nCopies(ClientMessage.MAX_ITEMS, block));

        assertThat(Wire.decode(Wire.encode(outcomes))).isEqualTo(outcomes);
    }

    @Test
    void aFieldFromALaterVersionIsIgnored() throws IOException {
        var frame = new ByteArrayOutputStream();
        frame.write(Wire.encode(new Progress(7)));
        var out = CodedOutputStream.newInstance(frame);
        out.writeString(99, "news");
        out.flush();

        assertThat(Wire.decode(frame.toByteArray())).isEqualTo(new Progress(7));
    }

    private static byte[] certificateWith(int signers) {
        var certificate = new LayoutWriter().u16(1).put(Samples.HEADER).u16(0);
        certificate.u16(1).u8(1).u16(0).u16(signers);
        for (int signer = 0; signer < signers; signer++) {
            certificate.put(new CommitteeSignatures.Entry(signer, Samples.HEADER.signature()));
        }
        return certificate.toArray();
    }

    private static void assertRefusedCheaply(byte[] frame) {
        assertThat(frame.length).isLessThanOrEqualTo(LinkRule.MAX_FRAME_BYTES);
        Wire.decode(Wire.encode(new Progress(1)));
        long before = THREADS.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> Wire.decode(frame)).isInstanceOf(MalformedException.class);

        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(4L * LinkRule.MAX_FRAME_BYTES);
    }
}
