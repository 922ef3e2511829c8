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

  <artifactId>custody</artifactId>
  <description>Where private keys are kept: in plain files, in encrypted files, or in an HSM behind PKCS#11.</description>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.xipki</groupId>
      <artifactId>ipkcs11wrapper</artifactId>
      <version>1.0.9</version>
    </dependency>
  </dependencies>
</project>
