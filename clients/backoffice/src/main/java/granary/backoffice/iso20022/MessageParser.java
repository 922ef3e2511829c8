package granary.backoffice.iso20022;

import static java.util.Objects.requireNonNull;

import granary.protocol.codec.MalformedException;
import granary.runtime.monitor.PrintableText;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import javax.xml.validation.ValidatorHandler;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.XMLReader;
import org.xml.sax.ext.Locator2;
import org.xml.sax.helpers.XMLFilterImpl;

/**
 * Parses an untrusted ISO 20022 XML message. One pass bounds its size, validates it against its schema and builds the
 * tree, so what is used is what was checked. Binding it to classes would silently take the last of two amounts, and
 * ignore a misspelt element. The parts that repeat are handed over as they end, so the limits are on what is held at once.
 */
final class MessageParser extends XMLFilterImpl {
    /** The XML parser holds a comment or an attribute whole, so the bytes are counted before it gets them. */
    static final int MAX_HELD_BYTES = 16 << 20;

    private static final int MAX_ELEMENTS = 1_000_000;
    private static final int MAX_DEPTH = 32;

    /** The parser and the validator keep every name that they meet, at many times its size. A schema has a few hundred. */
    private static final int MAX_NAMES = 10_000;

    /** The parser and the validator each keep a name as a string and as an array, whole and in its parts. */
    private static final int NAME_COPIES = 12;

    private static final Pattern NAME_TYPE = Pattern.compile("QName|NOTATION");

    /**
     * This is the longest text that the standard allows. Without a bound, a number of a million digits would take
     * minutes.
     */
    private static final int MAX_TEXT_CHARS = 2048;

    /**
     * A mandate's signature is the exception, with 10 kB in base64, which may be broken into indented lines. It is
     * never read as a number.
     */
    private static final int MAX_SIGNATURE_CHARS = 20_480;

    private static final int MAX_COMPLAINT_CHARS = 400;

    /** A parsed message, with its name, such as {@code pain.001.001.09}. */
    record Parsed(String name, ParsedElement document, Optional<String> encodingDoubt) {}

    /** Takes the elements that the tree need not keep. */
    interface Parts {
        /**
         * Returns whether it has taken the element.
         *
         * @param depth the number of its ancestors
         * @param siblings those before it that were not taken
         */
        boolean take(int depth, ParsedElement element, List<ParsedElement> siblings);

        /**
         * Hears how many bytes have been read in all.
         *
         * @param mostHeldBytes the most that have belonged to what was not yet taken. The parser's buffers never shrink
         * @param nameBytes the heap that the different names take, which the parser keeps to the end
         */
        void onRead(long totalBytes, int mostHeldBytes, long nameBytes);
    }

    private record Held(int elements, int bytes) {}

    private record Open(
            int maxTextChars, boolean holdsAName, String currency, List<ParsedElement> children, Held before) {}

    private final class CountedInput extends FilterInputStream {
        private long totalBytes;
        private int mostHeldBytes;

        CountedInput(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int count = super.read(target, offset, length);
            for (int index = 0; index < count && !hasBytesBeyondAscii; index++) {
                hasBytesBeyondAscii = target[offset + index] < 0 && totalBytes + index >= ByteOrderMark.UTF_8.length();
            }
            totalBytes += Math.max(0, count);
            heldBytes += Math.max(0, count);
            MalformedException.require(
                    heldBytes <= MAX_HELD_BYTES,
                    "one payment, with what lies outside all payments, has at most 16 MiB");
            mostHeldBytes = Math.max(mostHeldBytes, heldBytes);
            parts.onRead(totalBytes, mostHeldBytes, nameBytes);
            return count;
        }

        /** The stream is the caller's. */
        @Override
        public void close() {}
    }

    private final Parts parts;
    private final List<String> accepted;
    private final Deque<Open> open = new ArrayDeque<>();
    private final List<ParsedElement> roots = new ArrayList<>();
    private final StringBuilder text = new StringBuilder();
    private final Map<String, String> rootPrefixes = new LinkedHashMap<>();
    private final Set<String> names = new HashSet<>();
    private @Nullable Locator locator;
    private String messageName = "";
    private String encoding = "";
    private boolean hasBytesBeyondAscii;
    private int elements;
    private int heldBytes;
    private int heldBytesAtLastTag;
    private long nameBytes;

    private MessageParser(List<String> accepted, Parts parts) throws SAXException, ParserConfigurationException {
        super(isolatedReader());
        this.accepted = accepted;
        this.parts = parts;
    }

    /** Throws a {@link MalformedException} unless the XML is one of the accepted messages. */
    static Parsed parse(InputStream xml, Optional<Charset> sentIn, List<String> accepted, Parts parts) {
        try {
            var parser = new MessageParser(accepted, parts);
            BOMInputStream bytes = BOMInputStream.builder()
                    .setInputStream(new BufferedInputStream(parser.new CountedInput(xml)))
                    .setInclude(true)
                    .get();
            Optional<Charset> stated = bytes.hasBOM() ? Optional.of(StandardCharsets.UTF_8) : sentIn;
            parser.parse(new InputSource(bytes));
            return new Parsed(parser.messageName, parser.roots.getFirst(), parser.encodingDoubt(stated));
        } catch (SAXParseException e) {
            throw new MalformedException("line " + e.getLineNumber() + ": " + inPlainWords(e));
        } catch (SAXException | IOException e) {
            throw new MalformedException("it cannot be read as XML: " + inPlainWords(e));
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException(e);
        }
    }

    /**
     * The declaration alone decides how a file is read, since its ids make its payment keys, whoever sends it and with whatever header. The
     * bytes themselves show whether a Unicode encoding is true. Any other reads all bytes as something, so it must not be contradicted.
     */
    private Optional<String> encodingDoubt(Optional<Charset> stated) {
        return stated.filter(charset -> hasBytesBeyondAscii
                        && !encoding.toUpperCase(Locale.ROOT).matches("(UTF|ISO-10646).*")
                        && !charset.equals(Charset.isSupported(encoding) ? Charset.forName(encoding) : null))
                .map(charset -> "the file declares %s, but its Content-Type or byte order mark says %s. Make them agree"
                        .formatted(encoding, charset));
    }

    @Override
    public void setDocumentLocator(Locator locator) {
        this.locator = locator;
    }

    /** The root's prefixes are declared before its namespace is known, and so before there is a validator. */
    @Override
    public void startPrefixMapping(String prefix, String namespace) throws SAXException {
        countName(prefix);
        countName(namespace);
        if (elements == 0) {
            rootPrefixes.put(prefix, namespace);
        }
        super.startPrefixMapping(prefix, namespace);
    }

    @Override
    public void processingInstruction(String target, String data) throws SAXException {
        countName(target);
    }

    @Override
    public void startElement(String namespace, String name, String qualifiedName, Attributes attributes)
            throws SAXException {
        if (elements++ == 0) {
            encoding = ((Locator2) requireNonNull(locator)).getEncoding();
            chooseSchema(namespace, name);
        }
        require(
                elements <= MAX_ELEMENTS && open.size() < MAX_DEPTH,
                "it has too many elements, or they nest too deeply");
        // The validator would split a list into strings that take many times its size.
        int attributeChars = 0;
        for (int index = 0; index < attributes.getLength(); index++) {
            attributeChars += attributes.getValue(index).length();
            countName(attributes.getQName(index));
        }
        require(attributeChars <= MAX_TEXT_CHARS, "an element's attributes are too long");
        countName(qualifiedName);
        super.startElement(namespace, name, qualifiedName, attributes);
        // A type of the sender's choosing could make a number of the signature.
        boolean isSignature = name.equals("ElctrncSgntr") && attributes.getLength() == 0;
        String type = attributes.getValue(XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI, "type");
        open.push(new Open(
                isSignature ? MAX_SIGNATURE_CHARS : MAX_TEXT_CHARS,
                type != null && NAME_TYPE.matcher(type).find(),
                Objects.requireNonNullElse(attributes.getValue("", "Ccy"), ""),
                new ArrayList<>(),
                new Held(elements - 1, heldBytesAtLastTag)));
        heldBytesAtLastTag = heldBytes;
        text.setLength(0);
    }

    @Override
    public void characters(char[] characters, int start, int length) throws SAXException {
        require(text.length() + length <= open.element().maxTextChars, "an element's text is too long");
        super.characters(characters, start, length);
        text.append(characters, start, length);
    }

    @Override
    public void endElement(String namespace, String name, String qualifiedName) throws SAXException {
        super.endElement(namespace, name, qualifiedName);
        Open ended = open.pop();
        if (ended.holdsAName) {
            countName(text.toString());
        }
        List<ParsedElement> siblings = open.isEmpty() ? roots : open.element().children;
        var element = new ParsedElement(
                name, ended.children.isEmpty() ? text.toString() : "", ended.currency, List.copyOf(ended.children));
        if (parts.take(open.size(), element, siblings)) {
            elements = ended.before.elements;
            heldBytes = ended.before.bytes;
        } else {
            siblings.add(element);
        }
        heldBytesAtLastTag = heldBytes;
        text.setLength(0);
    }

    @Override
    public void fatalError(SAXParseException problem) throws SAXParseException {
        throw problem;
    }

    /** The root's name matters: the schema does not describe any other, which could then give itself any type. */
    private void chooseSchema(String namespace, String root) throws SAXException {
        messageName = accepted.stream()
                .filter(name -> root.equals("Document") && namespace.equals(MessageSchemas.NAMESPACE_PREFIX + name))
                .findFirst()
                .orElseThrow(() -> new SAXParseException(
                        "its root must be the Document of %s to %s, and is in the namespace '%s'"
                                .formatted(accepted.getFirst(), accepted.getLast(), namespace),
                        locator));
        ValidatorHandler validator = MessageSchemas.of(messageName).newValidatorHandler();
        validator.setProperty(XMLConstants.ACCESS_EXTERNAL_SCHEMA, "");
        // No message uses ids. The validator would keep every word of a list that the sender declares to be references.
        validator.setFeature("http://apache.org/xml/features/validation/id-idref-checking", false);
        validator.setDocumentLocator(locator);
        validator.startDocument();
        for (Map.Entry<String, String> declared : rootPrefixes.entrySet()) {
            validator.startPrefixMapping(declared.getKey(), declared.getValue());
        }
        setContentHandler(validator);
    }

    private void countName(String name) throws SAXParseException {
        nameBytes += names.add(name) ? NAME_COPIES * HeapSizes.of(name) : 0;
        require(names.size() <= MAX_NAMES, "it has too many different names");
    }

    private void require(boolean condition, String problem) throws SAXParseException {
        if (!condition) {
            throw new SAXParseException(problem, locator);
        }
    }

    /** Refuses any DOCTYPE, which rules out external entities (XXE) and unbounded entity expansion. */
    private static XMLReader isolatedReader() throws SAXException, ParserConfigurationException {
        SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
        factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
        factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
        XMLReader reader = factory.newSAXParser().getXMLReader();
        // These limits are lifted because they count every escaped ampersand, and a large valid file may have many.
        reader.setProperty("jdk.xml.maxGeneralEntitySizeLimit", "0");
        reader.setProperty("jdk.xml.totalEntitySizeLimit", "0");
        return reader;
    }

    private static String inPlainWords(Exception problem) {
        String complaint = String.valueOf(problem.getMessage())
                .replaceFirst("^DOCTYPE is disallowed.*", "a DOCTYPE is refused, and so are entities")
                .replaceFirst(
                        "^Content is not allowed in prolog.*", "it is not XML, or not in the encoding that it declares")
                .replaceFirst("^cvc-[^ ]*: ", "")
                .replaceAll("\"urn:iso:[^\"]*\":", "");
        return PrintableText.of(complaint, MAX_COMPLAINT_CHARS);
    }
}
