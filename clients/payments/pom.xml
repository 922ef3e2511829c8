<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.granary</groupId>
    <artifactId>granary</artifactId>
    <version>0.6.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>client</artifactId>
  <description>The Java client that programs depend on: the plain one, with drafts, payment keys and payments across banks.</description>

  <properties>
    <borrowed.samples>${maven.multiModuleProjectDirectory}/clients/java/src/samples/java</borrowed.samples>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>client-core</artifactId>
    </dependency>
    <!-- An application that uses granary.client.keys adds this itself. -->
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <classifier>${rocksdb.classifier}</classifier>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
