package granary.backoffice.iso20022;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.prowidesoftware.swift.model.mx.dic.GroupHeader81;
import java.io.IOException;
import java.io.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document either reaches its writer whole, or says that it has not. */
class MessageWriterTest {
    @Test
    void noTextCanEndItsElementOrSpoilItsDocument() {
        assertThat(MessageWriter.escaped("</Ustrd>&amp;]]> €\uffff\u0001"))
                .isEqualTo("&lt;/Ustrd&gt;&amp;amp;]]&gt; €??");
    }

    private final XmlDocument document = new MessageWriter<>(GroupHeader81.class, "GrpHdr")
            .document("camt.053.001.08", new GroupHeader81().setMsgId("1".repeat(200)));

    @ParameterizedTest(name = "{0} characters before the end")
    @ValueSource(ints = {300, 100, 1})
    void oneFailedWriteIsThrownWhereverItComes(int charsLeft) {
        var failure = new IOException("the caller has gone");
        var out = new FailingOnce(document.text().length() - charsLeft, failure);

        assertThatThrownBy(() -> document.writeTo(out)).isSameAs(failure);
    }

    private static final class FailingOnce extends Writer {
        private final IOException failure;
        private int roomChars;

        FailingOnce(int roomChars, IOException failure) {
            this.roomChars = roomChars;
            this.failure = failure;
        }

        @Override
        public void write(char[] text, int offset, int length) throws IOException {
            roomChars -= length;
            if (roomChars < 0) {
                roomChars = Integer.MAX_VALUE;
                throw failure;
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
