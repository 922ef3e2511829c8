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

  <artifactId>member</artifactId>
  <description>What a member runs on its own machines: the genesis ceremony, a production node and the audit.</description>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>ordering</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>execution</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>custody</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>files</artifactId>
    </dependency>

    <!-- Optional in the runtime, so that a client does without them. -->
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-native-epoll</artifactId>
      <classifier>linux-x86_64</classifier>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <classifier>linux-x86_64</classifier>
      <exclusions>
        <!-- The libraries for other systems, which fall back to the JDK's TLS. -->
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-tcnative-boringssl-static</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <classifier>${rocksdb.classifier}</classifier>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
    <dependency>
      <groupId>software.amazon.cryptools</groupId>
      <artifactId>AmazonCorrettoCryptoProvider</artifactId>
      <classifier>linux-x86_64</classifier>
    </dependency>
  </dependencies>
</project>
