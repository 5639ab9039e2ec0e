<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutcheck</groupId>
    <artifactId>cutcheck</artifactId>
    <version>1.0</version>
  </parent>
  <artifactId>cutcheck-cli</artifactId>

  <properties>
    <!-- Tests that mostly wait for real processes ask to run side by side. The others take turns. -->
    <test.classes>same_thread</test.classes>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-night</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-local</artifactId>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-importer</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>io.cutcheck</groupId>
      <artifactId>cutcheck-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>axe-core</artifactId>
      <version>4.6.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The S3 server's made-up keys, which the nodes of a test inherit. -->
          <environmentVariables>
            <AWS_ACCESS_KEY_ID>test</AWS_ACCESS_KEY_ID>
            <AWS_SECRET_ACCESS_KEY>test-secret</AWS_SECRET_ACCESS_KEY>
            <AWS_SESSION_TOKEN></AWS_SESSION_TOKEN>
          </environmentVariables>
        </configuration>
      </plugin>
      <plugin>
        <!-- The whole program as one jar. The launcher asks for it; "mvn verify" has no need. -->
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <skip>false</skip>
          <outputFile>${project.build.directory}/cutcheck.jar</outputFile>
          <createDependencyReducedPom>false</createDependencyReducedPom>
          <filters>
            <filter>
              <artifact>*:*</artifact>
              <excludes>
                <exclude>**/module-info.class</exclude>
                <exclude>META-INF/*.SF</exclude>
                <exclude>META-INF/*.DSA</exclude>
                <exclude>META-INF/*.RSA</exclude>
              </excludes>
            </filter>
          </filters>
          <transformers>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ApacheNoticeResourceTransformer"/>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
              <manifestEntries>
                <Main-Class>io.cutcheck.cli.Main</Main-Class>
                <Multi-Release>true</Multi-Release>
                <Enable-Native-Access>ALL-UNNAMED</Enable-Native-Access>
              </manifestEntries>
            </transformer>
          </transformers>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
