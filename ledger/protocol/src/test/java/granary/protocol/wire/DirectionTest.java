package granary.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import granary.protocol.Samples;
import granary.protocol.codec.MalformedException;
import granary.protocol.message.Message;
import granary.protocol.wire.Direction.End;
import granary.protocol.wire.generated.ClientProto.Client;
import granary.protocol.wire.generated.EnvelopeProto.Envelope;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectionTest {
    private static final List<Direction> ALL = Arrays.stream(End.values())
            .flatMap(from -> Arrays.stream(End.values()).map(to -> new Direction(from, to)))
            .toList();

    @Test
    void everyMessageTravelsSomeWay() {
        for (Message message : Samples.messages()) {
            byte[] frame = Wire.encode(message);
            assertThat(ALL.stream()
                            .flatMap(direction -> Wire.decode(frame, direction).map(Wire.Tagged::message).stream()))
                    .isNotEmpty()
                    .containsOnly(message);
        }
    }

    /** The layout is malformed, which only decoding it can show. */
    @Test
    void aReplyIsDecodedOnlyOnItsWayFromAnExecutorToAMember() {
        byte[] frame = Envelope.newBuilder()
                .setClient(Client.newBuilder()
                        .setFound(Client.Found.newBuilder().setRecords(ByteString.copyFromUtf8("?"))))
                .build()
                .toByteArray();
        var proper = new Direction(End.EXECUTOR, End.MEMBER);

        assertThatThrownBy(() -> Wire.decode(frame, proper)).isInstanceOf(MalformedException.class);
        assertThat(ALL)
                .filteredOn(direction -> !direction.equals(proper))
                .allMatch(direction -> Wire.decode(frame, direction).isEmpty());
    }
}
