package granary.backoffice.iso20022;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.HashDomain;
import granary.protocol.transaction.TransactionKey;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBElement;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Marshaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import javax.xml.namespace.QName;

/**
 * Writes one kind of ISO 20022 message as XML from Prowide's model, and formats the values that all kinds share. It is
 * thread-safe.
 */
final class MessageWriter<T> {
    private static final int ID_DIGITS = 32;

    private final Class<T> model;
    private final QName element;
    private final JAXBContext context;

    MessageWriter(Class<T> model, String element) {
        this.model = model;
        this.element = new QName(element);
        try {
            context = JAXBContext.newInstance(model);
        } catch (JAXBException e) {
            throw new IllegalStateException(e);
        }
    }

    XmlDocument document(String messageName, T message) {
        return out -> {
            try {
                write(messageName, message, new OnlyXmlCharacters(out));
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        };
    }

    /** The namespace is the default one, since many importers cannot cope with a prefix. */
    private void write(String messageName, T message, Writer xml) throws IOException {
        xml.write("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
        xml.write("<Document xmlns=\"" + MessageSchemas.NAMESPACE_PREFIX + messageName + "\">\n");
        try {
            Marshaller marshaller = context.createMarshaller();
            marshaller.setProperty(Marshaller.JAXB_FRAGMENT, true);
            marshaller.setProperty(Marshaller.JAXB_FORMATTED_OUTPUT, true);
            marshaller.marshal(new JAXBElement<>(element, model, message), xml);
        } catch (JAXBException e) {
            throw new IllegalStateException(e);
        }
        xml.write("\n</Document>\n");
        xml.flush();
    }

    static OffsetDateTime time(long millis) {
        return Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC);
    }

    /** Derives an id from the content's hash, within the standard's 35 characters. */
    static String idOf(LayoutWriter content) {
        return HashDomain.LEAF.hash(content.toArray()).toString().substring(0, ID_DIGITS);
    }

    /** Returns a transaction's id without its dashes, with which it would be one character too long. */
    static String servicerReference(TransactionKey transaction) {
        return transaction.id().toString().replace("-", "");
    }

    /** Returns the text as the content of an element. */
    static String escaped(String text) {
        var xml = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            switch (next) {
                case '&' -> xml.append("&amp;");
                case '<' -> xml.append("&lt;");
                case '>' -> xml.append("&gt;");
                default -> xml.append(lawful(next));
            }
        }
        return xml.toString();
    }

    /** XML cannot hold some characters in any form, and one in a reference would make a whole statement unreadable. */
    private static char lawful(char given) {
        return given >= 0xfffe || (given < ' ' && given != '\t' && given != '\n' && given != '\r') ? '?' : given;
    }

    /**
     * Writes only lawful characters. Its failures are unchecked, because JAXB only logs an {@link IOException} from its last write, and carries on.
     */
    private static final class OnlyXmlCharacters extends Writer {
        private final Writer out;

        OnlyXmlCharacters(Writer out) {
            this.out = out;
        }

        @Override
        public void write(char[] text, int offset, int length) {
            char[] lawful = Arrays.copyOfRange(text, offset, offset + length);
            for (int i = 0; i < length; i++) {
                lawful[i] = lawful(lawful[i]);
            }
            try {
                out.write(lawful);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void flush() {
            try {
                out.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}
