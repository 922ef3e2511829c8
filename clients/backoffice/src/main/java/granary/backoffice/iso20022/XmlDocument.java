package granary.backoffice.iso20022;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;

/** A message that has been checked, and whose text is made only as it is written, so that it is never held whole. */
public interface XmlDocument {
    /** Writes the text, which declares UTF-8, and flushes it. The writer stays open. */
    void writeTo(Writer out) throws IOException;

    default String text() {
        var text = new StringWriter();
        try {
            writeTo(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
