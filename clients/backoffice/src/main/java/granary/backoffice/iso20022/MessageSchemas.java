package granary.backoffice.iso20022;

import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.SchemaOutputResolver;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.xml.XMLConstants;
import javax.xml.transform.Result;
import javax.xml.transform.dom.DOMResult;
import javax.xml.transform.dom.DOMSource;
import javax.xml.validation.Schema;
import javax.xml.validation.SchemaFactory;
import org.glassfish.jaxb.runtime.api.JAXBRIContext;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * Derives the XML schema of an ISO 20022 message from Prowide's model. A schema has the standard's elements, order,
 * counts and types. It lacks the lengths, patterns and choices, so a reader must check those for the fields that it
 * uses.
 */
public final class MessageSchemas {
    static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";

    private static final Map<String, Schema> DERIVED = new ConcurrentHashMap<>();

    private MessageSchemas() {}

    /** The name must be one that Prowide knows, such as {@code pain.001.001.09}. */
    public static Schema of(String messageName) {
        return DERIVED.computeIfAbsent(messageName, MessageSchemas::derive);
    }

    private static Schema derive(String messageName) {
        String className = Character.toUpperCase(messageName.charAt(0))
                + messageName.substring(1).replace(".", "");
        var result = new DOMResult();
        result.setSystemId(messageName);
        try {
            Class<?>[] model = {Class.forName("com.prowidesoftware.swift.model.mx.Mx" + className)};
            JAXBContext.newInstance(
                            model, Map.of(JAXBRIContext.DEFAULT_NAMESPACE_REMAP, NAMESPACE_PREFIX + messageName))
                    .generateSchema(new SchemaOutputResolver() {
                        @Override
                        public Result createOutput(String namespace, String suggestedName) {
                            return result;
                        }
                    });
            return SchemaFactory.newDefaultInstance().newSchema(new DOMSource(corrected((Document) result.getNode())));
        } catch (ClassNotFoundException | JAXBException | IOException | SAXException e) {
            throw new IllegalStateException("Prowide has no usable model of " + messageName, e);
        }
    }

    private static Document corrected(Document schema) {
        // The model's classes are shared among messages, so they have no namespace of their own.
        schema.getDocumentElement().setAttribute("elementFormDefault", "qualified");
        // The standard lets supplementary data be in any namespace, the message's own included.
        NodeList wildcards = schema.getElementsByTagNameNS(XMLConstants.W3C_XML_SCHEMA_NS_URI, "any");
        for (int index = 0; index < wildcards.getLength(); index++) {
            ((Element) wildcards.item(index)).setAttribute("namespace", "##any");
        }
        return schema;
    }
}
